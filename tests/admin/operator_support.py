import io
import json
import os
import ssl
import time

import numpy as np
import urllib3
from click.testing import CliRunner
from prometheus_client.parser import text_string_to_metric_families

from petrel.cli.main import main
from petrel.client.network.transport import Transport
from petrel.protocol.messages import ProxySetInfo, Receipt, RoundInfo

SMALL_NETWORK_SETTINGS = {
    "round.period_seconds": 0,
    "round.window_seconds": 3600,
    "aggregation.min_contributors": 4,
    "aggregation.quorum_margin": 2,
    "aggregation.noise_sigma_logits": 0.01,
    "aggregation.enable_collusion_filter": False,
    "aggregation.enable_audit": False,
}


def invoke_command(credentials_path, *arguments, exit_code=0):
    environment = {"PETREL_CREDENTIALS": str(credentials_path)}
    result = CliRunner().invoke(main, map(str, arguments), env=environment, catch_exceptions=False)
    assert result.exit_code == exit_code, result.output
    return result


def run_command(credentials_path, *arguments, exit_code=0):
    return invoke_command(credentials_path, *arguments, exit_code=exit_code).output


def run_json_command(credentials_path, *arguments):
    return json.loads(invoke_command(credentials_path, *arguments, "--json").stdout)


def create_predictions(shape, site_index):
    """Return a signal that all sites share, plus this site's own error."""
    signal = np.random.default_rng(0).normal(-2, 2, shape)
    logits = signal + np.random.default_rng(site_index + 1).normal(0, 0.7, shape)
    return (1 / (1 + np.exp(-logits))).astype(np.float32)


def upload_predictions(
    credentials, predictions, idempotency_key=None, scored_set_id=None, task="default"
):
    body = io.BytesIO()
    np.save(body, predictions)
    with Transport(credentials, retry_seconds=60, task=task) as transport:
        proxy_set = transport.send_request("GET", "/v1/proxy-set").decode(ProxySetInfo)
        number = transport.send_request("GET", "/v1/rounds/current").decode(RoundInfo).round
        key = idempotency_key or f"round-{number}"
        headers = {"Idempotency-Key": key, "Petrel-Proxy-Set": proxy_set.id}
        headers["Petrel-Scored-Proxy-Set"] = scored_set_id or proxy_set.id
        return transport.call_with_retries(
            lambda endpoint: transport.send_once(
                endpoint,
                "PUT",
                f"/v1/rounds/{number}/upload",
                headers=headers,
                body=body.getvalue(),
            )
        ).decode(Receipt)


def wait_until(get_value, timeout=120):
    deadline = time.monotonic() + timeout
    while not (value := get_value()):
        assert time.monotonic() < deadline, "timeout"
        time.sleep(0.1)
    return value


def publish_round(operator, uploads):
    """Upload the (credentials, predictions) pairs, close the round and return its version."""
    [round_number] = {upload_predictions(*upload).round for upload in uploads}
    operator.close_round(round_number)
    return wait_until(lambda: operator.get_round(round_number).teacher_version)


def wait_for_histories(cluster, node_index=0):
    """Wait until nothing more is recorded about the latest version; return its summary."""
    operator = cluster.operator
    [latest] = operator.list_teachers(1)
    wait_until(lambda: operator.get_site_histories().last_round == latest.round)
    # Uploads are checked before they are deleted.
    directory = cluster.get_data_directory(node_index) / "fragments" / str(latest.round)
    wait_until(lambda: not next(os.walk(directory), (None, None, []))[2])

    def list_summaries():
        return [s for s in operator.get_version_history(1).versions if s.version == latest.version]

    return wait_until(list_summaries)[0]


def scrape_metrics(cluster, node_index):
    credentials = cluster.admin_credentials
    context = ssl.create_default_context(cadata=credentials.ca_certificate)
    with urllib3.PoolManager(ssl_context=context) as pool:
        headers = {"Authorization": f"Bearer {credentials.token}"}
        response = pool.request(
            "GET", f"{credentials.endpoints[node_index]}/metrics", headers=headers
        )
    assert response.status == 200, response.data
    families = text_string_to_metric_families(response.data.decode())
    return {(s.name, *s.labels.values()): s.value for family in families for s in family.samples}
