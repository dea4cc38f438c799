"""Further tasks on the cluster of a small network."""

from petrel import Client
from tests.admin.operator_support import SMALL_NETWORK_SETTINGS, run_command
from tests.admin.small_network import NAMES, SHAPE, SmallNetwork


class TaskNetwork(SmallNetwork):
    """Adds a task with the default one's proxy set, settings and sites, except for `absent`.

    The sites use the same state directories in both tasks.
    """

    def __init__(self, network, task):
        self.directory, self.cluster, self.task = network.directory, network.cluster, task
        options = [f"--set={name}={value}" for name, value in SMALL_NETWORK_SETTINGS.items()]
        options += [f"--images={SHAPE[0]}", f"--findings={SHAPE[1]}"]
        path = self.cluster.admin_credentials_path
        run_command(path, "task", "add", task, *options)
        run_command(path, "task", "enrol", task, *NAMES)
        self.operator = network.operator.connect_to_task(task)
        self.credentials = [*network.credentials[:-1], *self.operator.add_sites([f"{task}-only"])]
        self._upload_count = 0
        self.first_set_id = self.operator.get_proxy_set().id

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.operator.close()

    def create_client(self, index=0):
        state_directory = self.directory / f"state-{index}"
        return Client(self.credentials[index], state_directory=state_directory, task=self.task)
