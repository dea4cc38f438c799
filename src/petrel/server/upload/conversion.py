"""The data path of an upload whose proxy set is not its round's."""

from contextlib import suppress
from tempfile import TemporaryFile

import numpy as np
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from petrel.protocol.errors import NotDurableError
from petrel.protocol.proxy_set import CellMapping
from petrel.protocol.teacher_files import build_labels_header
from petrel.protocol.votes import Probabilities
from petrel.server.concurrency import run_on_cpu, run_on_disk
from petrel.server.upload.body_reader import BodyReader
from petrel.server.upload.messages import BodyDescription, StoragePlan, StoredBody
from petrel.server.upload.pipeline import Pipeline, PipelineResources
from petrel.server.upload.priority import Priority
from petrel.storage.disk import translate_disk_errors

NONCE_SIZE = 12
CHUNK_CELL_COUNT = 2**18


class ConvertingPipeline(Pipeline):
    """Any row may come last, so the body waits on disk, under a key that only this object has.

    The complete body then continues as a float16 array in the order of the round's set.
    """

    def __init__(
        self, resources: PipelineResources, plan: StoragePlan, body: BodyDescription
    ) -> None:
        assert plan.mapping is not None
        super().__init__(resources, plan, BodyDescription("", None, None))
        self._source_reader = BodyReader(plan.body_geometry, body.media_type, body.length)
        self._mapping = plan.mapping
        self._cipher = AESGCM(AESGCM.generate_key(256))
        self._block_sizes: list[int] = []
        with translate_disk_errors():
            self._file = TemporaryFile(dir=resources.temporary_directory)  # noqa: SIM115

    async def add_chunk(self, chunk: bytes, priority: Priority) -> None:
        self._source_reader.add_chunk(chunk)
        await self._store_blocks()

    async def finish_body(self, priority: Priority) -> StoredBody:
        self._source_reader.finish_body()
        await self._store_blocks()
        await self._convert_body(priority)
        return await super().finish_body(priority)

    def close(self) -> None:
        super().close()
        with suppress(OSError):
            self._file.close()

    async def _store_blocks(self) -> None:
        while self._source_reader.has_block:
            await run_on_disk(self._store_block)

    def _store_block(self) -> None:
        plaintext = self._source_reader.read_probabilities().T.tobytes()
        nonce = len(self._block_sizes).to_bytes(NONCE_SIZE)
        with translate_disk_errors():
            self._block_sizes.append(self._file.write(self._cipher.encrypt(nonce, plaintext, None)))

    def _load_body(self) -> Probabilities:
        values = np.empty(self._source_reader.shape, np.float16)
        remaining = values.reshape(-1)
        with translate_disk_errors():
            self._file.seek(0)
            for index, size in enumerate(self._block_sizes):
                nonce, ciphertext = index.to_bytes(NONCE_SIZE), self._file.read(size)
                block = np.frombuffer(self._cipher.decrypt(nonce, ciphertext, None), np.float16)
                remaining[: len(block)], remaining = block, remaining[len(block) :]
        return values

    async def _convert_body(self, priority: Priority) -> None:
        try:
            values = await run_on_disk(self._load_body)
        except InvalidTag:
            raise NotDurableError("the disk damaged the body before its conversion") from None
        rows, columns = self._mapping.rows, self._mapping.columns
        await super().add_chunk(build_labels_header(len(rows), len(columns)), priority)
        step = CHUNK_CELL_COUNT // len(columns)
        for start in range(0, len(rows), step):
            part = CellMapping(rows[start : start + step], columns)
            converted = await run_on_cpu(part.convert_cells, values, np.nan)
            await super().add_chunk(converted.tobytes(), priority)
