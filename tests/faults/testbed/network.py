"""One network namespace per node. The clients' namespace routes between them and drops packets."""

from contextlib import contextmanager
from pathlib import Path

from tests.faults.testbed.commands import run_command


def get_host(node_index: int) -> str:
    return f"10.200.{node_index}.2"


def build_namespace_prefix(node_index: int) -> list[str]:
    return ["nsenter", f"--net=/run/netns/node-{node_index}"]


def create_network(node_count: int):
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    for interface in ("all", "default"):
        # Reverse path filtering would turn a one-way rule into a symmetric one.
        Path(f"/proc/sys/net/ipv4/conf/{interface}/rp_filter").write_text("0")
    _run_ip(["link set lo up"])
    for index in range(node_count):
        add_host(index)


def add_host(index: int):
    router = f"10.200.{index}.1"
    _run_ip(
        [
            f"netns add node-{index}",
            f"link add veth{index} type veth peer name eth0 netns node-{index}",
            f"address add {router}/24 dev veth{index}",
            f"link set veth{index} up",
        ]
    )
    _run_ip(
        [
            "link set lo up",
            f"address add {get_host(index)}/24 dev eth0",
            "link set eth0 up",
            f"route add default via {router}",
            # Lets a rule precede local delivery.
            "rule add priority 100 table local",
            "rule delete priority 0",
        ],
        index,
    )


def drop_packets(links):
    """Drop packets silently. Each link is (source node, destination node, destination ports)."""
    return apply_rules(
        f"from {get_host(source)} to {get_host(destination)}"
        + (f" ipproto tcp dport {ports.start}-{ports.stop - 1}" if ports else "")
        for source, destination, ports in links
    )


def drop_replies(node_index: int, port: int):
    """Drop what the server on `port` sends, also to its own node; requests still arrive."""
    return apply_rules([f"ipproto tcp sport {port}"], node_index)


@contextmanager
def apply_rules(selectors, node_index=None, action="priority 10 blackhole"):
    rules = [f"{selector} {action}" for selector in selectors]
    _run_ip([f"rule add {rule}" for rule in rules], node_index)
    try:
        yield
    finally:
        _run_ip([f"rule delete {rule}" for rule in rules], node_index)


def _run_ip(commands, node_index=None):
    prefix = [] if node_index is None else build_namespace_prefix(node_index)
    run_command(*prefix, "ip", "-batch", "-", input_text="".join(f"{c}\n" for c in commands))
