"""The combining step without a cluster, on the same code as the server."""

import hashlib
import secrets
from collections.abc import Iterator, Mapping
from dataclasses import replace
from itertools import pairwise
from numbers import Integral
from typing import Self

import msgspec
import numpy as np
from numpy.typing import ArrayLike, NDArray
from threadpoolctl import threadpool_limits

from petrel.aggregation import analysis, keys, partial_rounds
from petrel.aggregation.collusion_scan import first_releases, merge_selections, plan_scans
from petrel.aggregation.distributions import project_state
from petrel.aggregation.inputs import RoundInputs, compute_fault_budgets
from petrel.aggregation.levels import Floats
from petrel.aggregation.network_size import check_noise_level
from petrel.aggregation.release import combine_shard
from petrel.aggregation.state import STATE_DTYPE, State, estimate_state, get_teacher_codes
from petrel.aggregation.statistics import SiteStatistics
from petrel.protocol.aggregation_settings import AggregationSettings
from petrel.protocol.codes import CODE_TABLE_VERSION, Codes, convert_to_float16, decode_codes
from petrel.protocol.errors import ApiError
from petrel.protocol.label_types import apply_label_type, get_label_type
from petrel.protocol.part_rows import list_part_rows, select_part_rows
from petrel.protocol.parts import WHOLE_SET, Part
from petrel.protocol.proxy_set import CellMapping
from petrel.protocol.settings import Settings, override_settings
from petrel.protocol.vote_formats import VOTE_FORMATS, Indices, SliceSplitter, VoteFormat
from petrel.protocol.votes import (
    Probabilities,
    Rows,
    get_block_image_count,
    get_rounding_phase,
)

MIN_SECRET_BYTES = 16
BATCH_CELL_COUNT = 2**22
Uploads = Iterator[Probabilities | Codes]
"""[finding, image], by ascending site index."""


class Aggregator:
    """Combines the predictions of successive rounds into teachers.

    `rosters` is a bool array [site, finding] of approved findings; None approves all. `settings`
    is an AggregationSettings, or overrides such as {"min_contributors": 20}. With a cluster's
    `secret`, settings and uploads, the teachers equal the cluster's bit for bit. The default
    secret is random. `reference_labels` is an array [image, finding] of trusted labels: 0, 1, or
    NaN for none. `code_table_version` is that of the round; it is lower if an earlier release
    opened it. These five may be reassigned between rounds.
    """

    _min_contributors = 0
    """That of the last teacher."""

    def __init__(
        self,
        site_count: int,
        image_count: int,
        finding_count: int,
        rosters: ArrayLike | None = None,
        *,
        settings: AggregationSettings | Mapping[str, object] | None = None,
        secret: bytes | None = None,
        reference_labels: ArrayLike | None = None,
        code_table_version: int = CODE_TABLE_VERSION,
    ) -> None:
        counts = {"site": site_count, "image": image_count, "finding": finding_count}
        for name, count in counts.items():
            if not isinstance(count, Integral) or count < 1:
                raise ValueError(f"{name}_count is {count!r}; expected a positive integer")
        self.secret = secrets.token_bytes(32) if secret is None else secret
        self.rosters = _convert_rosters(rosters, (site_count, finding_count))
        self.settings = _convert_settings(settings or {}, site_count, finding_count)
        self.reference_labels = reference_labels
        if code_table_version not in VOTE_FORMATS:
            raise ValueError(
                f"code_table_version is {code_table_version!r}; expected one of {[*VOTE_FORMATS]}"
            )
        self.code_table_version = code_table_version
        self.rounding_phases: dict[int, int] = {}
        """Overrides by site index. A site that uploads with the SDK of release 0.2.0 has 0."""
        self.version = 0
        """The number of teachers so far."""
        self.round_number = 0
        """The number of the last combined round."""
        self.statistics: SiteStatistics | None = None
        """The last round's statistics; rows are its sites by ascending index."""
        self.excluded_until: dict[tuple[int, int], int] = {}
        """The last round of each of the scan's limits, by (site index, finding index)."""
        self._state = np.zeros((image_count, finding_count), STATE_DTYPE)
        self._part = WHOLE_SET
        """That of the last round, or of the one in progress."""
        self._image_keys = np.arange(image_count)
        self._image_key_count = image_count
        _convert_reference_labels(reference_labels, self._state.shape)

    @property
    def secret(self) -> bytes:
        return self._secret

    @secret.setter
    def secret(self, secret: bytes) -> None:
        if not isinstance(secret, bytes) or len(secret) < MIN_SECRET_BYTES:
            raise ValueError(f"secret must be a bytes object of at least {MIN_SECRET_BYTES} bytes")
        self._secret = secret

    def retract_versions(self, restored: Self | None, *, has_state: bool = True) -> None:
        """Add the version that a cluster publishes for `petrel teacher retract`.

        `restored` is a deep copy of this object at the restored version, on the current proxy set;
        None withholds every label. `has_state` is false if the cluster had kept only the labels of
        that version. Raises ValueError, and changes nothing then.
        """
        state = np.zeros_like(self._state) if restored is None else restored._state.copy()
        if state.shape != self._state.shape:
            raise ValueError(
                f"restored has shape {state.shape}; expected [image, finding] = "
                f"{self._state.shape}, so call its change_proxy_set first"
            )
        if not has_state:
            state = estimate_state(get_teacher_codes(state), get_teacher_codes(state, True))
        self._state, self._min_contributors = state, (restored or self)._min_contributors
        self.version += 1

    def change_proxy_set(
        self,
        previous_rows: ArrayLike,
        previous_columns: ArrayLike,
        *,
        added_keys: ArrayLike | None = None,
    ) -> None:
        """Continue on another proxy set, as a cluster does after `petrel proxy-set update`.

        The arguments give each new row's and column's index so far, or -1 for an added one. State,
        rosters, exclusions and reference labels follow. Only a site that is approved for every
        finding is approved for an added one. `added_keys` has each added image's index among all
        images that the cluster has seen, also in updates that no round used; by default the next
        ones. Raises ValueError, and changes nothing then.
        """
        mapping = CellMapping(
            _convert_indices("previous_rows", previous_rows, self._state.shape[0]),
            _convert_indices("previous_columns", previous_columns, self._state.shape[1]),
        )
        if self.settings.has_classes and mapping.columns.tolist() != [*range(self._state.shape[1])]:
            raise ValueError("previous_columns changes the classes; expected each in its column")
        is_added, image_keys = mapping.rows < 0, self._image_keys[mapping.rows]
        added_count = int(is_added.sum())
        next_keys = self._image_key_count + np.arange(added_count)
        new_keys = next_keys if added_keys is None else np.asarray(added_keys)
        if new_keys.shape != (added_count,) or (added_count and new_keys.dtype.kind not in "iu"):
            raise ValueError(f"added_keys must be a list of {added_count} integers")
        image_keys[is_added] = new_keys
        if image_keys.min() < 0 or len(np.unique(image_keys)) < len(image_keys):
            raise ValueError("added_keys has a negative key, or the key of another image")
        if self.reference_labels is not None:
            labels = _convert_reference_labels(self.reference_labels, self._state.shape)
            self.reference_labels = mapping.convert_cells(labels, np.nan)
        self._state = mapping.convert_cells(self._state, 0)
        self._image_keys = image_keys
        self._image_key_count = max(self._image_key_count, int(image_keys.max()) + 1)
        has_all = self.rosters.all(axis=1, keepdims=True)
        self.rosters = np.where(mapping.columns < 0, has_all, self.rosters[:, mapping.columns])
        columns = {previous: index for index, previous in enumerate(mapping.columns.tolist())}
        self.excluded_until = {
            (site_index, columns[finding_index]): last_round
            for (site_index, finding_index), last_round in self.excluded_until.items()
            if finding_index in columns
        }

    def combine_round(
        self,
        predictions: Mapping[int, ArrayLike],
        *,
        round_number: int | None = None,
        exclusions: list[tuple[int, int]] | None = None,
        fault_budgets: list[int] | None = None,
        image_shares: list[float] | None = None,
        include_provisional: bool = False,
        part: Part = WHOLE_SET,
    ) -> NDArray[np.float16]:
        """Return the teacher [image, finding] of the next round; NaN is a withheld cell.

        `predictions` maps site indices to probabilities [image, finding], NaN for an abstention.
        `round_number` skips rounds that a cluster did not publish. `exclusions` lists the
        (site index, finding index) pairs that a cluster recorded for the round, and replaces those
        of this object's scan. `fault_budgets` [finding] replaces those of `rosters`, which count
        sites that have left. `image_shares` are those that a cluster recorded, by ascending site
        index. Provisional labels, which colluders may control, are withheld unless
        `include_provisional`. A partial round reads only the rows of its `part`. Raises ValueError
        for invalid input, and changes nothing then.
        """
        if not isinstance(predictions, Mapping):
            raise TypeError(
                f"predictions is a {type(predictions).__name__}; expected a mapping from site "
                "index to array"
            )
        inputs = self._build_inputs(
            list(predictions), round_number, exclusions, fault_budgets, image_shares
        )
        shape = self._state.shape
        max_count = partial_rounds.get_max_part_count(shape[0], self.settings)
        if not 0 <= part.index < part.count <= max_count:
            raise ValueError(f"part is {part!r}; expected 0 <= index < count <= {max_count}")
        arrays = (_convert_predictions(i, predictions[i], shape) for i in inputs.site_indices)
        uploads = (select_part_rows(part, array).T for array in arrays)
        self._combine_uploads(replace(inputs, part=part), uploads, exclusions is not None)
        return self.get_labels(include_provisional)

    def combine_codes(
        self,
        site_indices: list[int],
        votes: Codes,
        *,
        round_number: int | None = None,
        exclusions: list[tuple[int, int]] | None = None,
        fault_budgets: list[int] | None = None,
        image_shares: list[float] | None = None,
        include_provisional: bool = False,
    ) -> NDArray[np.float16]:
        """Like `combine_round`, for 8-bit codes [site, finding, image]."""
        shape = (len(site_indices), *self._state.T.shape)
        if votes.dtype != np.uint8 or votes.shape != shape:
            raise ValueError(f"votes is {votes.dtype} {votes.shape}; expected uint8 {shape}")
        inputs = self._build_inputs(
            site_indices, round_number, exclusions, fault_budgets, image_shares
        )
        uploads = (votes[row] for row in np.argsort(site_indices))
        self._combine_uploads(inputs, uploads, exclusions is not None)
        return self.get_labels(include_provisional)

    def get_labels(self, include_provisional: bool = False) -> NDArray[np.float16]:
        """Return the last teacher [image, finding]."""
        return decode_codes(get_teacher_codes(self._state, include_provisional))

    @property
    def _format(self) -> VoteFormat:
        return VOTE_FORMATS[self.code_table_version]

    @property
    def _part_state(self) -> State:
        return select_part_rows(self._part, self._state)

    @property
    def _shard_image_count(self) -> int:
        settings = partial_rounds.limit_shard_size(self.settings, self._part)
        image_count, finding_count = self._part_state.shape
        return self._format.get_shard_image_count(image_count, finding_count, settings)

    def _combine_uploads(self, inputs: RoundInputs, uploads: Uploads, is_replay: bool) -> None:
        self._part = inputs.part
        # Small uploads are encoded together, which saves most of the NumPy calls.
        sites, step = inputs.site_indices, max(BATCH_CELL_COUNT // self._state.size, 1)
        batches = (sites[start : start + step] for start in range(0, len(sites), step))
        encoded = (self._encode_slices(uploads, batch) for batch in batches)
        slices = [np.concatenate(parts) for parts in zip(*encoded, strict=True)]
        # The matrices are small; on a busy machine, BLAS threads make a round 40 times slower.
        with threadpool_limits(1, user_api="blas"):
            self._combine_slices(inputs, slices, is_replay)

    def _encode_slices(self, uploads: Uploads, sites: list[int]) -> list[Rows]:
        """Return what a cluster stores of the next `uploads`, those of `sites`, by shard."""
        image_count, finding_count = self._part_state.shape
        values = np.vstack([next(uploads) for _ in sites])
        site_phases = [self.rounding_phases.get(i, get_rounding_phase(i)) for i in sites]
        phases = np.repeat(site_phases, finding_count)
        splitter = SliceSplitter(self._format, image_count, self._shard_image_count)
        step = get_block_image_count(image_count, finding_count)
        blocks = np.split(values, range(step, image_count, step), axis=1)
        for block in blocks:
            rows = self._format.encode_block(block, phases)
            splitter.add_block(rows.reshape(len(sites), finding_count, -1), block.shape[1])
        return list(splitter.slices)

    def _combine_slices(self, inputs: RoundInputs, slices: list[Rows], is_replay: bool) -> None:
        step = self._shard_image_count
        sample_indices = partial_rounds.select_part_sample(
            self.secret, inputs.round_number, self._image_keys, self.settings, inputs.part
        )
        sample = self._format.sample_slices(slices, step, sample_indices)
        statistics = self._analyze_sample(inputs, slices, sample, sample_indices)
        pairs = self._scan_slices(inputs, statistics, slices, sample)
        replayed_pairs = self._list_new_limits(inputs) if is_replay else []
        if pairs or replayed_pairs:
            findings = self._list_first_release_findings(inputs, statistics, slices)
            if is_replay:  # These findings' limits already include the result of their scan.
                pairs = [pair for pair in pairs if pair[1] not in findings]
                pairs += [pair for pair in replayed_pairs if pair[1] in findings]
            elif first_pairs := [pair for pair in pairs if pair[1] in findings]:
                inputs = first_releases.add_limits(inputs, first_pairs)
                statistics = self._analyze_sample(inputs, slices, sample, sample_indices)
        parent_sha256 = hashlib.sha256(np.ascontiguousarray(self._state).data).hexdigest()
        noise_key = keys.derive_noise_key(
            self.secret,
            inputs,
            statistics,
            [self._compute_vote_digest(slices, row) for row in range(len(sample))],
            parent_sha256 if self.round_number else None,
        )
        state = np.empty_like(parent := self._part_state)
        for index, rows in enumerate(slices):
            votes, levels = self._format.read_tile(rows)
            shard = slice(index * step, (index + 1) * step)
            state[shard] = combine_shard(
                inputs, statistics, noise_key, shard.start, votes, parent[shard], levels
            )
            state[shard] = project_state(state[shard], inputs.settings, statistics.findings)
        if not inputs.part.is_whole:
            is_withdrawn = partial_rounds.select_withdrawn_findings(
                self.rosters, self.settings, self._min_contributors
            )
            part_rows = list_part_rows(inputs.part, len(self._state))
            state = partial_rounds.merge_part_state(self._state, part_rows, state, is_withdrawn)
        last_round = inputs.round_number + self.settings.exclusion_round_count * inputs.part.count
        self.excluded_until |= dict.fromkeys(pairs, last_round)
        self._state, self.statistics, self.round_number = state, statistics, inputs.round_number
        self._min_contributors = self.settings.min_contributors
        self.version += 1

    def _list_new_limits(self, inputs: RoundInputs) -> list[tuple[int, int]]:
        """Return the limited pairs of `inputs` that no earlier scan of this object explains."""
        cells = np.argwhere(inputs.is_limited).tolist()
        pairs = [(inputs.site_indices[row], finding_index) for row, finding_index in cells]
        return [pair for pair in pairs if self.excluded_until.get(pair, 0) < inputs.round_number]

    def _list_first_release_findings(
        self, inputs: RoundInputs, statistics: SiteStatistics, slices: list[Rows]
    ) -> set[int]:
        step, findings, state = self._shard_image_count, set(), self._part_state
        for index, rows in enumerate(slices):
            parent_state = state[index * step : (index + 1) * step]
            findings |= first_releases.list_first_release_findings(
                inputs, statistics, parent_state, *self._format.read_tile(rows)
            )
        return findings

    def _scan_slices(
        self, inputs: RoundInputs, statistics: SiteStatistics, slices: list[Rows], sample: Rows
    ) -> list[tuple[int, int]]:
        images, step, pairs = range(len(self._part_state)), self._shard_image_count, []
        scans = plan_scans(self.secret, inputs, statistics, self._format, len(images))
        for index, scan in scans.items():
            model = scan.fit_panel_model(sample[:, index])
            parts = [
                scan.select_images(model, images[start : start + step], rows[:, index])
                for start, rows in zip(images[::step], slices, strict=True)
            ]
            for group in scan.search_groups(sample[:, index], merge_selections(parts)):
                pairs += [(site_index, index) for site_index in group.site_indices]
        return pairs

    def _analyze_sample(
        self, inputs: RoundInputs, slices: list[Rows], sample: Rows, sample_indices: Indices
    ) -> SiteStatistics:
        vote_format, step = self._format, self._shard_image_count
        labels = _convert_reference_labels(self.reference_labels, self._state.shape)
        labels, parent = select_part_rows(self._part, labels), self._part_state
        analyses = []
        for index in range(self._state.shape[1]):
            votes, levels = vote_format.read_sample(sample[:, index])
            finding = analysis.FindingSample(votes, parent[sample_indices, index], levels)
            if len(labelled_indices := np.flatnonzero(~np.isnan(labels[:, index]))):
                reference = vote_format.sample_slices(
                    [rows[:, index] for rows in slices], step, labelled_indices, sample[:, index]
                )
                finding = replace(
                    finding,
                    reference_votes=vote_format.read_sample(reference)[0],
                    reference_labels=labels[labelled_indices, index] == 1,
                )
            analyses.append(
                analysis.analyze_finding(self.secret, inputs, self.version + 1, index, finding)
            )
        return analysis.merge_analyses(inputs, analyses)

    def _build_inputs(
        self,
        site_indices: list[int],
        round_number: int | None,
        exclusions: list[tuple[int, int]] | None,
        fault_budgets: list[int] | None,
        image_shares: list[float] | None,
    ) -> RoundInputs:
        if not site_indices:
            raise ValueError("predictions is empty; expected at least one upload")
        for site_index in site_indices:
            _check_index("site", site_index, len(self.rosters))
        site_indices = sorted(map(int, site_indices))
        for previous_index, site_index in pairwise(site_indices):
            if site_index == previous_index:
                raise ValueError(f"site_indices repeats {site_index}; expected one upload per site")
        if round_number is None:
            round_number = self.round_number + 1
        if not isinstance(round_number, Integral) or round_number <= self.round_number:
            raise ValueError(
                f"round_number is {round_number!r}; expected an integer above {self.round_number}"
            )
        if exclusions is None:
            exclusions = [pair for pair, end in self.excluded_until.items() if end >= round_number]
        is_limited = np.zeros_like(self.rosters)
        for site_index, finding_index in exclusions:
            _check_index("site", site_index, is_limited.shape[0])
            _check_index("finding", finding_index, is_limited.shape[1])
            is_limited[site_index, finding_index] = True
        if fault_budgets is None:
            fault_budgets = compute_fault_budgets(self.rosters, self.settings)
        site_count, finding_count = self.rosters.shape
        if np.shape(fault_budgets) != (finding_count,) or not all(
            isinstance(budget, Integral) and 0 <= budget <= site_count for budget in fault_budgets
        ):
            raise ValueError(
                f"fault_budgets is {fault_budgets!r}; expected a list of {finding_count} integers "
                f"from 0 to {site_count}"
            )
        if image_shares is not None and (
            np.shape(image_shares) != (len(site_indices),)
            or not all(isinstance(share, int | float) and 0 <= share <= 1 for share in image_shares)
        ):
            raise ValueError(f"image_shares must have {len(site_indices)} numbers from 0 to 1")
        return RoundInputs(
            int(round_number),
            self.settings,
            site_indices,
            self.rosters[site_indices],
            list(map(int, fault_budgets)),
            is_limited[site_indices],
            image_shares,
        )

    def _compute_vote_digest(self, slices: list[Rows], row_index: int) -> str:
        hasher = keys.create_vote_hasher(self.secret)
        for rows in slices:
            hasher.update(rows[row_index].tobytes())
        return hasher.hexdigest()


def _check_index(name: str, index: object, count: int) -> None:
    if not isinstance(index, Integral) or not 0 <= int(index) < count:
        raise ValueError(f"{name} index is {index!r}; expected an integer from 0 to {count - 1}")


def _convert_indices(name: str, indices: ArrayLike, count: int) -> Indices:
    array = np.asarray(indices)
    is_vector = array.ndim == 1 and array.size > 0 and array.dtype.kind in "iu"
    if not is_vector or array.min() < -1 or array.max() >= count:
        raise ValueError(f"{name} must be a list of integers from -1 to {count - 1}")
    if np.bincount(array[array >= 0].astype(np.int64), minlength=1).max() > 1:
        raise ValueError(f"{name} repeats an index")
    return array.astype(np.int64)


def _convert_rosters(rosters: ArrayLike | None, shape: tuple[int, int]) -> NDArray[np.bool_]:
    array = np.ones(shape, dtype=np.bool_) if rosters is None else np.asarray(rosters)
    if array.shape != shape:
        raise ValueError(f"rosters has shape {array.shape}; expected [site, finding] = {shape}")
    if not np.isin(array, (0, 1)).all():
        raise ValueError("rosters has a value other than true and false")
    return array.astype(np.bool_)


def _convert_reference_labels(labels: ArrayLike | None, shape: tuple[int, ...]) -> Floats:
    if labels is None:
        return np.empty((0, shape[1]), np.float32)
    array = np.asarray(labels, np.float32)
    if array.shape != shape:
        raise ValueError(
            f"reference_labels has shape {array.shape}; expected [image, finding] = {shape}"
        )
    if not (np.isnan(array) | (array == 0) | (array == 1)).all():
        raise ValueError("reference_labels has a value other than 0, 1 and NaN")
    return array


def _convert_settings(
    settings: AggregationSettings | Mapping[str, object], site_count: int, finding_count: int
) -> AggregationSettings:
    """Validate like the server; the constructor of AggregationSettings checks no range."""
    values = msgspec.structs.asdict(settings) if isinstance(settings, msgspec.Struct) else settings
    overrides = {
        f"aggregation.{name.removeprefix('aggregation.')}": value
        for name, value in values.items()
        if value is not msgspec.UNSET
    }
    try:
        result = override_settings(Settings(), overrides).aggregation
        result = apply_label_type(result, get_label_type(result), finding_count)
        check_noise_level(site_count, result)
    except ApiError as error:
        raise ValueError(str(error)) from error
    return result


def _convert_predictions(
    site_index: int, predictions: ArrayLike, shape: tuple[int, ...]
) -> Probabilities:
    array = np.asarray(predictions)
    if array.dtype.kind != "f" or array.shape != shape:
        raise ValueError(
            f"the predictions of site {site_index} are {array.dtype} with shape {array.shape}; "
            f"expected floating-point probabilities [image, finding] = {shape}"
        )
    try:
        return convert_to_float16(array)
    except ApiError as error:
        raise ValueError(f"the predictions of site {site_index} are invalid: {error}") from error
