"""Sites and readers that append each result to `events`. The HTTP ones use no code of the SDK."""

import hashlib
import io
import itertools
import json
import ssl
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import msgspec
import numpy as np
import urllib3
from population import create_generator, create_predictions

import petrel


class Recorder:
    def __init__(self, credentials):
        self.events, self.labels, self.is_stopped = [], {}, False
        self.endpoints = credentials.endpoints
        self.context = ssl.create_default_context(cadata=credentials.ca_certificate)

    def add_event(self, kind, **fields):
        self.events.append({"kind": kind, "time": time.monotonic(), **fields})

    def create_requester(self, task, token):
        pool = urllib3.PoolManager(ssl_context=self.context, retries=False, timeout=8)
        prefix = "/v1/" if task == "default" else f"/v1/tasks/{task}/"

        def send_request(node_index, path, method="GET", body=None, headers=None):
            url = self.endpoints[node_index] + prefix + path
            headers = {"Authorization": f"Bearer {token}", **(headers or {})}
            try:
                response = pool.request(method, url, body=body, headers=headers)
            except urllib3.exceptions.HTTPError:
                return 0, b""
            return response.status, response.data

        return send_request

    def run_reader(self, task, token, node_index):
        send_request, downloaded = self.create_requester(task, token), set()
        while not self.is_stopped:
            time.sleep(0.3)
            started_at = time.monotonic()
            status, body = send_request(node_index, "teachers/latest")
            if status not in (200, 404):
                continue
            manifest = json.loads(body) if status == 200 else None
            self.add_event(
                "latest", task=task, node=node_index, start=started_at, manifest=manifest
            )
            if manifest and manifest["signature"] not in downloaded:
                status, body = send_request(
                    node_index, f"teachers/{manifest['version']}/labels.npy"
                )
                if status == 200:
                    downloaded.add(manifest["signature"])
                    digest = hashlib.sha256(body).hexdigest()
                    self.add_event("file", task=task, manifest=manifest, sha256=digest)

    def run_http_site(self, task, site_index, credentials, proxy_set_id):
        """Send each body to all nodes at once, a rival body to one, and then an earlier body."""
        send_request = self.create_requester(task, credentials.token)
        generator, saved = create_generator("http", task, site_index), []

        def send_upload(node_index, round_number, sequence_number):
            body = io.BytesIO()
            np.save(body, create_predictions(task, site_index, sequence_number))
            headers = {
                "Idempotency-Key": f"key-{sequence_number}",
                "Petrel-Proxy-Set": proxy_set_id,
            }
            path = f"rounds/{round_number}/upload"
            status, answer = send_request(node_index, path, "PUT", body.getvalue(), headers)
            if status not in (200, 201):
                return None
            receipt, digest = json.loads(answer), hashlib.sha256(body.getvalue()).hexdigest()
            fields = {"site": site_index, "sequence": sequence_number, "sha256": digest}
            self.add_event("receipt", task=task, receipt=receipt, **fields)
            saved.append(sequence_number)
            return receipt["round"]

        last_round, node_count = 0, len(self.endpoints)
        with ThreadPoolExecutor(node_count + 1) as pool:
            for sequence_number in itertools.count(0, 2):
                time.sleep(0.7)
                if self.is_stopped:
                    return
                node_index = int(generator.integers(node_count))
                status, body = send_request(node_index, "rounds/current")
                if status != 200 or (round_number := json.loads(body)["round"]) == last_round:
                    continue
                if saved:
                    send_upload(node_index, round_number, saved[generator.integers(len(saved))])
                attempts = [(index, round_number, sequence_number) for index in range(node_count)]
                attempts.append((node_index, round_number, sequence_number + 1))
                futures = [pool.submit(send_upload, *attempt) for attempt in attempts]
                if any(each.result() for each in futures) or (
                    send_request(node_index, f"rounds/{round_number}/receipt")[0] == 200
                ):
                    last_round = round_number

    def run_sdk_site(self, task, site_index, credentials, proxy_set_id, state_directory):
        options = {"task": task, "proxy_set_id": proxy_set_id, "retry_seconds": 20}
        client = petrel.Client(credentials, state_directory=state_directory, **options)
        generator, identity = create_generator("sdk", task, site_index), {"site": site_index}
        sequence_number, receipt = 0, None
        while not self.is_stopped:
            try:
                if receipt is None:
                    time.sleep(generator.random() * 3)
                    predictions = create_predictions(task, site_index, sequence_number)
                    receipt = client.upload_predictions(predictions, should_validate=False)
                    document = json.loads(msgspec.json.encode(receipt))
                    fields = {"receipt": document, "sequence": sequence_number, **identity}
                    self.add_event("receipt", task=task, **fields)
                    sequence_number += 1
                teacher = client.wait_for_teacher(receipt.round, 15, include_provisional=True)
                manifest, receipt = json.loads(msgspec.json.encode(teacher.manifest)), None
                digest = hashlib.sha256(teacher.labels.tobytes()).hexdigest()
                self.labels.setdefault(digest, teacher.labels)
                self.add_event("teacher", task=task, manifest=manifest, digest=digest, **identity)
            except Exception as error:
                fields = {"error": type(error).__name__, "text": str(error), **identity}
                self.add_event("error", task=task, sequence=sequence_number, **fields)
                if isinstance(error, petrel.RoundAbandonedError):
                    receipt = None
                elif isinstance(error, petrel.TeacherTimeoutError):
                    with suppress(petrel.PetrelError):  # A restore has skipped the awaited round.
                        if client.get_current_round().round > receipt.round + 1000:
                            receipt = None
                elif isinstance(error, petrel.NotSavedError):
                    sequence_number += 1
                time.sleep(1)
