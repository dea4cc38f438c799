"""Which proxy set the agent uses after an update."""

import os

from petrel.client.array_order import Enrolment
from petrel.client.images.directory import ProxyImages
from petrel.client.proxy_set import ProxySet, load_proxy_set
from petrel.client.site import Client
from petrel.protocol.messages import ProxySetInfo

NEW_PROXY_SET_WARNING = (
    "The cluster has a new proxy set; the agent continues on its earlier one. Fetch the images of "
    "`petrel proxy-set export --newest` (see `petrel proxy-set describe`), let the learner handle "
    "any added finding, and then run the agent with that set's `--proxy-set-id`."
)
MISSING_IMAGES_WARNING = (
    "The cluster has a new proxy set. The agent moves to it once `petrel proxy-set fetch` has "
    "added all of its images."
)


class ProxySetSelector:
    """It follows updates only if it knows the learner's images, and the client names no set.

    `selected_id` is the last selection, which the agent stores. The set that the site last scored
    cannot replace it: that never changes without an upload, and any other job's upload changes it.
    """

    def __init__(self, client: Client, images: ProxyImages | None, selected_id: str | None) -> None:
        self._client = client
        self._is_named = client.proxy_set_id is not None
        self._images = None if self._is_named else images
        self.selected_id = client.proxy_set_id = client.proxy_set_id or selected_id

    def select_proxy_set(self) -> tuple[ProxySet, str | None]:
        """Return the set of the client's next upload and teacher, and a warning if it is old."""
        enrolment = self._client.get_enrolment()
        if not self._is_named:
            self.selected_id = self._client.proxy_set_id = self._select_set_id(enrolment)
        if (proxy_set := self._client.get_proxy_set()).id == enrolment.newest_set_id:
            return proxy_set, None
        return proxy_set, MISSING_IMAGES_WARNING if self._images else NEW_PROXY_SET_WARNING

    def _select_set_id(self, enrolment: Enrolment) -> str:
        if self._images is None:
            is_known = self.selected_id in enrolment.list_known_set_ids()
            return self.selected_id if self.selected_id and is_known else enrolment.proxy_set.id
        for info in reversed(enrolment.proxy_sets):
            is_used = info.id in (self.selected_id, enrolment.proxy_set.id)
            if is_used or self._has_images(self._images, info):
                return info.id
        return enrolment.proxy_set.id

    def _has_images(self, images: ProxyImages, info: ProxySetInfo) -> bool:
        images.refresh_index(client := self._client)
        files = images.list_files(load_proxy_set(info, client.transport, client.state).image_ids)
        return all(not file.refusal and os.access(file.path, os.R_OK) for file in files)
