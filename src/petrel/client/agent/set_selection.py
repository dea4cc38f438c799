"""Which proxy set the agent uses after an update."""

import os

from petrel.client.images.directory import ProxyImages
from petrel.client.proxy_set import ProxySet, fetch_proxy_set_info, load_proxy_set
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
    """It follows updates only if it knows the learner's images, and the client names no set."""

    def __init__(self, client: Client, images: ProxyImages | None) -> None:
        self._client = client
        self._images = None if client.proxy_set_id else images

    def select_proxy_set(self) -> tuple[ProxySet, str | None]:
        """Return the set of the client's next upload and teacher, and a warning if it is old."""
        client, newest = self._client, fetch_proxy_set_info(self._client.transport)
        if self._images and client.proxy_set_id != newest.id:
            client.proxy_set_id = None
            if client.get_site().proxy_set != newest.id and self._has_images(self._images, newest):
                client.proxy_set_id = newest.id
        if (proxy_set := client.get_proxy_set()).id == newest.id:
            return proxy_set, None
        return proxy_set, MISSING_IMAGES_WARNING if self._images else NEW_PROXY_SET_WARNING

    def _has_images(self, images: ProxyImages, info: ProxySetInfo) -> bool:
        images.refresh_index(client := self._client)
        files = images.list_files(load_proxy_set(info, client.transport, client.state).image_ids)
        return all(not file.refusal and os.access(file.path, os.R_OK) for file in files)
