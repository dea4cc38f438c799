"""The built-in learner's time and memory. Run it under `taskset` to choose the site's cores.

    python benchmarks/learner_speed.py embedding IMAGE_DIRECTORY [--model MODEL]
    python benchmarks/learner_speed.py round WORK_DIRECTORY [--model MODEL] [--images 1000000]

`embedding` alternates between the bare backbone and the whole path from files into an empty cache.
`round` fills a cache with synthetic embeddings, and runs `petrel agent --model` on a real node. The
other sites upload before the agent does, and the node's time to publish is not counted.
"""

import argparse
import hashlib
import re
import sqlite3
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from datetime import UTC, datetime
from functools import partial
from pathlib import Path

import msgspec
import numpy as np
from cryptography.hazmat.primitives.serialization import load_pem_private_key
from scipy.special import expit

from petrel import Client
from petrel.client.images.directory import FetchRecord, ProxyImages
from petrel.client.images.files import ImageFile, list_image_ids
from petrel.client.images.index import ImageIndex, IndexedImage, Shard
from petrel.learner import cache
from petrel.learner.conversion import load_model
from petrel.learner.graphs import INPUT_NAME
from petrel.learner.inference import ImageModel, count_cores
from petrel.learner.recipe import iterate_blocks
from petrel.learner.sources import find_model
from petrel.protocol.credentials import write_credentials
from petrel.protocol.proxy_images import SignedIndex, sign_index
from petrel.provisioning.cluster_directory import read_authorities
from petrel.simulation.local_cluster import LocalCluster

FINDINGS = [f"finding-{index}" for index in range(20)]
VOTER_COUNT = 8
SETTINGS = {
    "round.period_seconds": 0,
    "round.window_seconds": 3600,
    "aggregation.min_contributors": 4,
    "aggregation.noise_sigma_logits": 0.1,
}


def measure_rates(function, image_count: int) -> np.ndarray:
    """Return the images per second, and per CPU second of this process."""
    started_at = np.array([time.monotonic(), time.process_time()])
    function()
    return image_count / ([time.monotonic(), time.process_time()] - started_at)


def measure_backbone_rates(model: ImageModel, image_count: int, batch_size: int) -> np.ndarray:
    batch = np.random.default_rng(0).random((batch_size, 3, *model.input_size[::-1]), np.float32)
    inputs = [{INPUT_NAME: batch}] * (image_count // batch_size)
    with ThreadPoolExecutor(count_cores()) as pool:
        run_batch = partial(model.session.run, None)
        return measure_rates(lambda: list(pool.map(run_batch, inputs)), len(inputs) * batch_size)


def measure_embedding(options: argparse.Namespace) -> None:
    image_ids = list_image_ids(options.directory)[: options.images]
    files = [ImageFile(each, str(options.directory / each)) for each in image_ids]
    with tempfile.TemporaryDirectory() as directory:
        model = load_model(find_model(options.model), Path(directory))
        for _ in range(options.repeats):
            bare_rates = np.maximum(*(measure_backbone_rates(model, len(files), n) for n in (1, 8)))
            model.path.with_name(cache.DATABASE_NAME).unlink(missing_ok=True)
            rates = measure_rates(partial(cache.OutputCache(model).load_outputs, files), len(files))
            share, cpu_share = rates / bare_rates
            print(
                f"{rates[0]:.1f} images/s: {share:.0%} of the backbone's; by CPU, {cpu_share:.0%}"
            )


def fill_cache(model: ImageModel, files: list[ImageFile], seed: int) -> np.ndarray:
    """Return the logits [image, finding] that the embeddings encode. An ID is its own content."""
    generator = np.random.default_rng(seed)
    logits = generator.normal(-2, 2, (len(files), len(FINDINGS))).astype(np.float32)
    mixing = np.random.default_rng(0).random((len(FINDINGS), model.output_size), np.float32)
    with closing(sqlite3.connect(model.path.with_name(cache.DATABASE_NAME))) as database:
        database.executescript(cache.SCHEMA)
        for rows in iterate_blocks(len(files)):
            embeddings = logits[rows] @ (mixing - 0.5)
            embeddings += 20 * generator.random(embeddings.shape, np.float32)
            entries = [
                (file, cache.read_status(file), hash_image(file.image_id), embedding.tobytes())
                for file, embedding in zip(files[rows], embeddings.astype("<f2"), strict=True)
            ]
            cache.store_entries(database, entries)
    return logits


def hash_image(image_id: str) -> bytes:
    return hashlib.sha256(image_id.encode()).digest()


def write_private_images(directory: Path, model: ImageModel, image_count: int) -> None:
    paths = [directory / "private" / f"{index}.dcm" for index in range(image_count)]
    paths[0].parent.mkdir()
    for path in paths:
        path.touch()
    logits = fill_cache(model, [ImageFile(path.name, str(path)) for path in paths], 1)
    labels = np.random.default_rng(2).binomial(1, expit(logits)).astype(str)
    rows = [["path", *FINDINGS], *([str(p), *row] for p, row in zip(paths, labels, strict=True))]
    (directory / "labels.csv").write_text("\n".join(map(",".join, rows)))


def write_signed_index(images: ProxyImages, image_ids: list[str], cluster: LocalCluster) -> None:
    entries = [IndexedImage(each, hash_image(each).hex(), 10**8, 400_000) for each in image_ids]
    content = msgspec.json.encode(ImageIndex(1, [Shard(f"shard-{0:032}.tar", entries)]))
    digest, now = hashlib.sha256(content).hexdigest(), datetime.now(UTC)
    index = SignedIndex(cluster.addresses[0].endpoint, digest, len(content), len(entries), 0, now)
    key = read_authorities(cluster.directory).public.certified_key.private_key
    signed = sign_index(index, load_pem_private_key(key, None))
    images.records_path.mkdir(parents=True)
    images.index_path.write_bytes(content)
    images.write_record("default", FetchRecord(signed))


def wait_for_log(process: subprocess.Popen, text: str) -> str:
    for line in process.stderr:
        if text in line:
            return line.strip()
        if " INFO " not in line:
            print(line, end="", file=sys.stderr)
    raise RuntimeError(f"the agent exited with {process.wait()}")


def time_agent(directory: Path, cluster: LocalCluster, logits: np.ndarray, options) -> None:
    site, _, *voters = cluster.add_sites([f"site-{index}" for index in range(VOTER_COUNT + 2)])
    write_credentials(directory / "site.toml", site)
    command = [sys.executable, "-m", "petrel", "agent", f"--model={options.model}"]
    command += [f"--proxy-images={directory}", f"--labels={directory / 'labels.csv'}"]
    command += [f"--credentials={directory / 'site.toml'}", f"--state-directory={directory}"]
    started_at = time.monotonic()
    process = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
    try:
        wait_for_log(process, "The upload is saved")
        print(f"From the start to the first receipt: {time.monotonic() - started_at:.1f} s")
        for number in range(1, options.repeats + 1):
            for index, voter in enumerate(voters):
                with Client(voter, state_directory=directory / "voters") as client:
                    generator = np.random.default_rng([number, index])
                    client.upload_predictions(expit(generator.normal(logits)))
            cluster.operator.close_round(number)
            while not cluster.operator.get_round(number).teacher_version:
                time.sleep(0.1)
            started_at = time.monotonic()
            result = wait_for_log(process, "gave checkpoint")
            wait_for_log(process, "The upload is saved")
            print(f"From a teacher to the next receipt: {time.monotonic() - started_at:.1f} s")
            print(result)
        status = Path(f"/proc/{process.pid}/status").read_text()
        peak_kibibytes = int(re.search(r"VmHWM:\s*(\d+)", status)[1])
        print(f"Peak memory: {peak_kibibytes / 2**20:.2f} GiB")
    finally:
        process.kill()


def measure_round(options: argparse.Namespace) -> None:
    with tempfile.TemporaryDirectory(dir=options.directory.absolute()) as name:
        directory = Path(name)
        model = load_model(find_model(options.model), directory / "models")
        image_ids = [
            f"patient{index:07}/study1/view1_frontal.png" for index in range(options.images)
        ]
        logits = fill_cache(model, [ImageFile(each, "") for each in image_ids], 3)
        write_private_images(directory, model, options.private_images)
        print(f"Cache: {model.path.with_name(cache.DATABASE_NAME).stat().st_size / 1e9:.2f} GB")
        table = directory / "proxy-set.csv"
        table.write_text("\n".join([",".join(["image_id", *FINDINGS]), *image_ids]))
        with LocalCluster(
            directory / "cluster", 1, settings=SETTINGS, proxy_set_path=table
        ) as node:
            write_signed_index(ProxyImages(directory), image_ids, node)
            time_agent(directory, node, logits, options)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("measurement", choices=["embedding", "round"])
    parser.add_argument("directory", type=Path)
    parser.add_argument("--model", default="microsoft/resnet-50")
    parser.add_argument("--images", type=int, default=1_000_000)
    parser.add_argument("--private-images", type=int, default=10_000)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    (measure_round if arguments.measurement == "round" else measure_embedding)(arguments)
