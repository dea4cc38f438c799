"""Check the record of record.py against the promises. Only the recomputation uses Petrel's code."""

import copy
import hmac
import json
import pickle
import sys
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path

import numpy as np
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from population import (
    AGENT_INDEX,
    SHAPE,
    SITE_INDICES,
    create_predictions,
    create_site_error,
    create_true_logits,
)

from petrel.aggregation import Aggregator


class TaskCheck:
    def __init__(self, task, events, labels, keys, settings):
        self.task, self.labels, self.keys, self.settings = task, labels, keys, settings[task]
        self.counts, self.violations, self.figures = Counter(), [], defaultdict(list)
        self.events = defaultdict(list)
        for event in events:
            if event.get("task", task) == task:
                self.events[event["kind"]].append(event)
        reads = [e for e in self.events["latest"] + self.events["teacher"] if e["manifest"]]
        self.manifests = {e["manifest"]["signature"]: e["manifest"] for e in reads}
        self.reads = reads

    def require(self, promise, condition, *details):
        self.counts[promise] += 1
        if not condition:
            self.violations.append((promise, *details))

    def find_key_index(self, kind, document):
        unsigned = {"signature", "round_state", "teacher_version"}
        fields = {name: value for name, value in document.items() if name not in unsigned}
        message = f"{kind}\n{json.dumps(fields, sort_keys=True, separators=(',', ':'))}".encode()
        for index, (public_key, _) in enumerate(self.keys):
            with suppress(InvalidSignature):
                key = Ed25519PublicKey.from_public_bytes(bytes.fromhex(public_key))
                key.verify(bytes.fromhex(document["signature"]), message)
                return index
        return None

    def is_lost(self, event):
        """Whether a restore can have lost what `event` received: it precedes one."""
        return any(event["time"] < restored["time"] for restored in self.events["restored"])

    def check_receipts(self):
        """Return the sequence number of each receipt, by signature."""
        by_round, by_upload, sequences = defaultdict(set), defaultdict(list), {}
        stored = {
            (self.manifests[e["signature"]]["round"], e["site"]): e["receipt"]
            for e in self.events["stored"]
            if e["signature"] in self.manifests
        }
        for event in self.events["receipt"]:
            receipt, site = event["receipt"], event["site"]
            identity = receipt["site"], receipt.get("task", "default")
            self.require("task", identity == (f"site-{site}", self.task), event)
            self.require("signature", self.find_key_index("Receipt", receipt) is not None, event)
            self.require("digest", event.get("sha256") in (None, receipt["sha256"]), event)
            by_round[receipt["round"], site].add(receipt["signature"])
            by_upload[site, event["sequence"]].append(event)
            sequences[receipt["signature"]] = event["sequence"]
            if (key := (receipt["round"], site)) in stored:
                is_kept = (stored[key] or {}).get("signature") == receipt["signature"]
                self.require("P1 receipt is kept", is_kept, event)
            elif receipt["round"] < max(stored)[0]:
                self.require("P1 only a restore loses a round", self.is_lost(event), event)
        for key, signatures in by_round.items():
            self.require("P2 one receipt in a round", len(signatures) == 1, key)
        final_rounds = self.list_final_rounds()
        for key, events in by_upload.items():
            histories = {e["receipt"].get("history_id") for e in events}
            signatures = {e["receipt"]["signature"] for e in events}
            self.require("P2 one round for an upload", len(signatures) == len(histories), key)
            kept_rounds = {e["receipt"]["round"] for e in events} & final_rounds
            self.require("P2 also across a restore", len(kept_rounds) <= 1, key)
        for event in self.events["error"]:
            if event["error"] == "NotSavedError":
                is_saved = (event["site"], event["sequence"]) in by_upload
                self.require("not saved", not is_saved, event)
        return sequences

    def list_final_rounds(self):
        manifest, rounds = max(self.manifests.values(), key=lambda m: m["version"]), set()
        while manifest:
            rounds.add(manifest["round"])
            manifest = self.manifests.get(manifest.get("parent_signature"))
        return rounds

    def check_versions(self):
        signatures, digests = defaultdict(set), defaultdict(set)
        for event in self.reads:
            signatures[event["manifest"]["version"]].add(event["manifest"]["signature"])
        for event in self.events["teacher"]:
            digests[event["manifest"]["version"]].add(event["digest"])
        for version in signatures:
            is_unique = len(signatures[version]) == 1 and len(digests[version]) <= 1
            self.require("P3 immutable", is_unique, version)
        for event in self.events["file"]:
            self.require("P3 whole", event["sha256"] == event["manifest"]["sha256"], event)
        previous = 0, 0, 0
        for manifest in sorted(self.manifests.values(), key=lambda m: m["version"]):
            key_index = self.find_key_index("Manifest", manifest)
            self.require("signature", key_index is not None, manifest)
            self.require("task", manifest.get("task", "default") == self.task, manifest)
            current = manifest["round"], key_index, manifest["privacy"]["cumulative_rho"]
            is_ordered = all(np.greater_equal(current, previous))
            self.require("round, key and loss never go backwards", is_ordered, previous, current)
            previous = current
        # Until its first new version, a restored cluster serves the backup's latest one.
        times = np.array([event["time"] for event in self.reads])
        versions = np.array([event["manifest"]["version"] for event in self.reads])
        for event in self.events["latest"]:
            version = (event["manifest"] or {}).get("version", 0)
            restores = [e["time"] for e in self.events["restored"] if e["time"] < event["time"]]
            is_earlier = (times > max(restores, default=0)) & (times < event["start"])
            newest = versions[is_earlier].max(initial=0)
            self.require("P4 linearizable", version >= newest, newest, version, event["node"])
        last_versions = {}
        for event in self.events["teacher"]:
            version = event["manifest"]["version"]
            self.require("P4 in the SDK", version >= last_versions.get(event["site"], 0), event)
            last_versions[event["site"]] = version

    def check_labels(self, sequences):
        indices, uploads = SITE_INDICES[self.task], defaultdict(dict)
        for event in self.events["stored"]:
            if receipt := event["receipt"]:
                sequence = sequences.get(receipt["signature"])
                if (self.task, event["site"]) == ("default", AGENT_INDEX):
                    sequence = 0
                    self.figures["agent rounds"].append(receipt["round"])
                elif event["site"] % 10 == 2:  # An HTTP site may have lost the response.
                    sequence = int(receipt["idempotency_key"].removeprefix("key-"))
                self.require("P2 the site knows its receipt", sequence is not None, event)
                uploads[event["signature"]][event["site"]] = sequence
        published = {e["manifest"]["signature"]: e["digest"] for e in self.events["teacher"]}
        settings = {k: v for k, v in self.settings.items() if k.startswith("aggregation.")}
        snapshots = {None: Aggregator(len(indices), *SHAPE, settings=settings)}
        for signature, manifest in sorted(self.manifests.items(), key=lambda x: x[1]["version"]):
            if signature not in uploads or manifest.get("parent_signature") not in snapshots:
                self.counts["versions that were not recomputed"] += 1
                continue
            aggregator = copy.deepcopy(snapshots[manifest.get("parent_signature")])
            secret = bytes.fromhex(self.keys[self.find_key_index("Manifest", manifest)][1])
            task_secret = hmac.digest(secret, f"petrel-v1/task/{self.task}".encode(), "sha256")
            aggregator.secret = secret if self.task == "default" else task_secret
            aggregator.version = manifest["parent_version"] or 0
            if manifest["round"] > aggregator.round_number + 1000:
                self.shift_limits(aggregator, manifest, snapshots)
            predictions = {
                indices.index(site): create_predictions(self.task, site, sequence)
                for site, sequence in uploads[signature].items()
            }
            expected = aggregator.combine_round(
                predictions, round_number=manifest["round"], include_provisional=True
            )
            snapshots[signature] = aggregator
            self.figures["uploads"].append(len(predictions))
            self.figures["limited pairs"].append(len(aggregator.excluded_until))
            if signature in published:
                labels = self.labels[published[signature]]
                is_equal = labels.tobytes() == expected.tobytes()
                self.require("P3 P7 P8 recomputed", is_equal, manifest["version"])
                self.check_teacher(manifest["version"], labels, predictions)

    def shift_limits(self, aggregator, manifest, snapshots):
        """A restore skips a pending scan, and the numbers that it skips age no group limit."""
        parent = self.manifests[manifest["parent_signature"]]
        if parent["round"] in manifest.get("unscanned_rounds", []):
            aggregator.excluded_until = snapshots[parent["parent_signature"]].excluded_until
        [last_round] = [
            e["last_round"] for e in self.events["abandoned"] if e["version"] == parent["version"]
        ]
        skipped_count, limits = manifest["round"] - last_round - 1, aggregator.excluded_until
        aggregator.excluded_until = {
            pair: end + skipped_count for pair, end in limits.items() if end > last_round
        }

    def check_teacher(self, version, labels, predictions):
        minimum = self.settings["aggregation.min_contributors"]
        self.require("P7 enough uploads", len(predictions) >= minimum, version)
        is_short = sum(~np.isnan(values) for values in predictions.values()) < minimum
        self.require("P5 withheld", np.isnan(labels[is_short]).all(), version)
        self.counts["cells below the minimum"] += int(is_short.sum())
        is_published = ~np.isnan(labels)
        self.figures["coverage"].append(is_published.mean())
        if not is_published.any():
            return
        values, truth = labels[is_published].astype(float), create_true_logits(self.task)
        logits, truth = np.log(values / (1 - values)), truth[is_published]
        self.figures["correlation with the truth"].append(np.corrcoef(logits, truth)[0, 1])
        self.require("accurate", self.figures["correlation with the truth"][-1] > 0.9, version)
        errors = (create_site_error(self.task, i)[is_published] for i in SITE_INDICES[self.task])
        highest = max(np.corrcoef(logits - truth, error)[0, 1] for error in errors)
        self.figures["highest correlation with one site's error"].append(highest)
        self.require("P6 no site dominates", highest < 0.5, version)


def check_task(directory, task):
    check = TaskCheck(task, *pickle.loads((directory / "record.pickle").read_bytes()))
    check.check_versions()
    check.check_labels(check.check_receipts())
    lines = [f"{task}: {dict(check.counts)}"]
    lines.append(f"rounds with the agent: {len(set(check.figures.pop('agent rounds', [])))}")
    lines += [f"{name}: {min(each):.3g} to {max(each):.3g}" for name, each in check.figures.items()]
    lines.append(f"errors: {dict(Counter(event['error'] for event in check.events['error']))}")
    lines.append(f"violations: {dict(Counter(violation[0] for violation in check.violations))}")
    lines += [str(violation)[:500] for violation in check.violations[:5]]
    print("\n  ".join(lines), flush=True)
    return len(check.violations)


if __name__ == "__main__":
    with ProcessPoolExecutor(len(SITE_INDICES)) as pool:
        sys.exit(any(list(pool.map(partial(check_task, Path(sys.argv[1])), SITE_INDICES))))
