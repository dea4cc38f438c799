"""The operator's calls on tasks."""

from petrel.client.operator.session import OperatorSession
from petrel.client.proxy_set import download_proxy_set
from petrel.protocol.credentials import CredentialsError
from petrel.protocol.messages import ProxySetInfo
from petrel.protocol.names import normalize_name
from petrel.protocol.operator.tasks import NewTask, TaskDetails, TaskSelection
from petrel.protocol.recovery.task_records import read_task_closure, record_task_closure
from petrel.protocol.tasks import DEFAULT_TASK, check_task_name


class TaskCalls(OperatorSession):
    def add_task(self, request: NewTask) -> TaskDetails:
        return self._post("tasks", request, TaskDetails)

    def close_task(self, name: str) -> TaskDetails:
        """Abandon the task's open round, and refuse its uploads for ever."""
        try:
            cluster_path = self.get_cluster_directory()
        except CredentialsError:
            last_version = None  # The cluster refuses the request, and names the missing key.
        else:
            last_version = read_task_closure(cluster_path, check_task_name(name))
        task = self._post("tasks/close", TaskSelection(name, last_version), TaskDetails)
        last_version = max(task.last_version, last_version or 0)
        record_task_closure(self.get_cluster_directory(), name, last_version)
        return task

    def _raise_last_version(self, pending_count: int) -> None:
        """If the task is closed, record that `pending_count` versions follow its latest one."""
        if self._cluster_key is None or self.task == DEFAULT_TASK:
            return
        [task] = (each for each in self.list_tasks() if each.name == self.task)
        if task.closed_at:
            cluster_path = self.get_cluster_directory()
            recorded_version = read_task_closure(cluster_path, self.task) or 0
            version = max(task.last_version, (task.latest_version or 0) + pending_count)
            record_task_closure(cluster_path, self.task, max(recorded_version, version))

    def list_lost_tasks(self) -> dict[str, float]:
        """Return the estimated rho of each task that a restore or a rollback has lost."""
        return self.transport.send_request("GET", "/v1/admin/tasks/lost").decode(dict[str, float])

    def list_overlapping_tasks(self) -> list[TaskDetails]:
        """Return the other tasks that ever had one of this one's findings and one of its images."""
        if not (others := [task for task in self.list_tasks() if task.name != self.task]):
            return []
        (findings, image_ids), overlapping = self._fetch_all_names(), []
        for task in others:
            with self.connect_to_task(task.name) as other:
                other_findings, other_image_ids = other._fetch_all_names()
            if findings & other_findings and _has_common_image(image_ids, other_image_ids):
                overlapping.append(task)
        return overlapping

    def _fetch_all_names(self) -> tuple[set[str], set[str]]:
        """Return the normalized findings and the image IDs of all the task's proxy sets."""
        infos = self.transport.send_request("GET", "/v1/proxy-sets").decode(list[ProxySetInfo])
        findings = {normalize_name(finding) for info in infos for finding in info.findings}
        proxy_sets = (download_proxy_set(info, self.transport) for info in infos)
        return findings, {image_id for each in proxy_sets for image_id in each.image_ids}


def _has_common_image(image_ids: set[str], other_image_ids: set[str]) -> bool:
    """A site's table matches an image in every spelling, so each counts."""
    if not image_ids.isdisjoint(other_image_ids):
        return True
    # The import takes time that the other commands should not pay.
    import pyarrow as pa

    from petrel.tables.image_index import match_moved_paths, match_respelled_ids

    arrays = [pa.array(list(each), pa.large_string()) for each in (image_ids, other_image_ids)]
    return any((match(*arrays) >= 0).any() for match in (match_respelled_ids, match_moved_paths))
