"""Adding a task, which needs the cluster directory's authority."""

from datetime import UTC, datetime

from petrel.client.operator import OperatorClient
from petrel.protocol.label_types import LABEL_SETTINGS, get_label_type
from petrel.protocol.operator.tasks import FirstProxySet, NewTask, TaskDetails
from petrel.protocol.proxy_set import compute_proxy_set_id
from petrel.protocol.recovery.privacy_events import (
    CLASS_COUNT_SETTING,
    PrivacyEvent,
    record_privacy_event,
    select_spending_settings,
)
from petrel.protocol.settings import Settings, flatten_settings
from petrel.protocol.tasks import DEFAULT_TASK, check_task_name, get_task_directory
from petrel.provisioning import key_files
from petrel.provisioning.directory_lock import lock_cluster_directory
from petrel.provisioning.proxy_sets import ProxySetSource
from petrel.server.config import ConfigError


def add_task(
    client: OperatorClient, name: str, proxy_set: ProxySetSource, settings: Settings
) -> TaskDetails:
    """Repeat it after an interruption. Raises PetrelError."""
    cluster_path, started_at = client.get_cluster_directory(), datetime.now(UTC)
    task_path = get_task_directory(cluster_path, check_task_name(name))
    image_id_file, findings = proxy_set.image_id_file, proxy_set.findings
    first = FirstProxySet(
        compute_proxy_set_id(image_id_file, findings), proxy_set.image_count, findings
    )
    overrides = dict(flatten_settings(settings).items() - flatten_settings(Settings()).items())
    overrides = {name: value for name, value in overrides.items() if name not in LABEL_SETTINGS}
    label_type = get_label_type(settings.aggregation)
    with lock_cluster_directory(cluster_path), client.connect_to_task(DEFAULT_TASK) as default:
        if task_path.exists() and all(task.name != name for task in client.list_tasks()):
            raise ConfigError(
                f"a restore or a rollback has lost a task named {name}, whose sites may have its "
                "versions; choose another name"
            )
        generation = None
        if successors := default.list_key_generations()[1:]:
            generation = key_files.endorse_for_task(cluster_path, successors[-1], 1, name)
        task = client.add_task(NewTask(name, first, overrides, generation, label_type))
        spending = select_spending_settings(flatten_settings(settings))
        spending[CLASS_COUNT_SETTING] = len(findings) if settings.aggregation.has_classes else 1
        record_privacy_event(task_path, PrivacyEvent(1, spending, task_added_at=started_at))
    with client.connect_to_task(name) as task_client:
        if task_client.get_proxy_set().number == 0:
            task_client.update_proxy_set(
                task_client.prepare_proxy_set_update(image_id_file, findings)
            )
    return task
