"""Reading one call's predictions on the proxy set that the caller names, or that their IDs fit."""

import os
from typing import Any

from petrel.client.array_order import NAMING_REMEDY, Enrolment
from petrel.client.enrolment import EnrolmentReader
from petrel.client.errors import PredictionError
from petrel.client.predictions import Predictions, ReadOptions, load_predictions
from petrel.client.proxy_set import ProxySet
from petrel.protocol.parts import Part, parse_part_id

PART_AMBIGUITY = (
    "an array has no image IDs, and may have those of another round's part. Name the part that "
    f"was scored: {NAMING_REMEDY}. `petrel proxy-set export --round` and "
    "Client.get_round_proxy_set() give the open round's images and their ID"
)


class PredictionSource:
    """It reads `content` at most once per set. Its methods raise PredictionError.

    `other_set_id` is a set whose order an array may have instead of that of `proxy_set_id`.
    """

    def __init__(
        self,
        content: Any,
        options: ReadOptions,
        proxy_set_id: str | None,
        enrolments: EnrolmentReader,
        other_set_id: str | None,
    ) -> None:
        self._content = content
        self._options = options
        self._set_id = content.proxy_set.id if isinstance(content, Predictions) else proxy_set_id
        self._enrolments = enrolments
        self._other_set_id = None if isinstance(content, Predictions) else other_set_id
        self._loaded: dict[str, Predictions] = {}

    def read_on_set(self, proxy_set_id: str) -> Predictions:
        if isinstance(self._content, Predictions):
            return self._content
        if proxy_set_id not in self._loaded:
            proxy_set = self._enrolments.load_set(proxy_set_id)
            self._loaded[proxy_set_id] = load_predictions(self._content, proxy_set, self._options)
        return self._loaded[proxy_set_id]

    def read_predictions(self, enrolment: Enrolment, part_id: str | None = None) -> Predictions:
        """Refuse an array whose set is neither named nor the only possible one.

        The content may also have only the images of the round's part `part_id`.
        """
        named_id = self._set_id
        set_ids = [named_id] if named_id else self._enrolments.list_candidate_set_ids(enrolment)
        if part_id and (not named_id or named_id == parse_part_id(part_id)[0]):
            set_ids.append(part_id)
        try:
            predictions = self._read_on_fitting_set(set_ids)
        except PredictionError:
            if part_id and part_id != named_id:
                self._refuse_earlier_part(part_id)
            raise
        if predictions.is_positional and (
            ambiguity := self._describe_ambiguity(predictions.proxy_set, enrolment)
        ):
            raise PredictionError(ambiguity)
        if predictions is not self._content:  # The agent has checked its own, after `predict`.
            predictions.require_unchanged_image_ids()
        return predictions

    def _refuse_earlier_part(self, part_id: str) -> None:
        """Raise a clearer error if the content has the images of the part before `part_id`."""
        whole_id, part = parse_part_id(part_id)
        earlier_id = Part((part.index - 1) % part.count, part.count).format_id(whole_id)
        try:
            if not self._is_repeatable() or self.read_on_set(earlier_id).is_positional:
                return
        except PredictionError:
            return
        raise PredictionError(
            "the predictions have the images of an earlier round's part; score those of "
            "`petrel proxy-set export --round`"
        )

    def _describe_ambiguity(self, proxy_set: ProxySet, enrolment: Enrolment) -> str | None:
        """Return why an array with the shape of `proxy_set` may have another order."""
        if proxy_set.id != self._set_id:
            return PART_AMBIGUITY if proxy_set.whole_set else enrolment.describe_ambiguity()
        if self._other_set_id is None:
            return None
        return (
            f"an array has no image IDs. The default proxy set is {proxy_set.id}, but the site has "
            f"since listed {self._other_set_id}, which has the same shape. Name the set that was "
            f"scored in this call: {NAMING_REMEDY}"
        )

    def _read_on_fitting_set(self, set_ids: list[str]) -> Predictions:
        """Use the first set of which a table lacks the fewest rows. Its cells fit each alike."""
        results: list[Predictions] = []
        errors: dict[str, str] = {}
        for set_id in set_ids:
            try:
                results.append(self.read_on_set(set_id))
            except PredictionError as error:
                errors.setdefault(str(error), set_id)
            if (results and not results[-1].missing_row_count) or not self._is_repeatable():
                break
        if results:
            return min(results, key=lambda each: each.missing_row_count)
        if len(errors) == 1:
            raise PredictionError(*errors)
        causes = "".join(f"\nOn set {set_id}: {cause}" for cause, set_id in errors.items())
        raise PredictionError(
            f"the predictions fit none of these proxy sets; for another, {NAMING_REMEDY}.{causes}"
        )

    def _is_repeatable(self) -> bool:
        """A pipe can be read only once."""
        if not isinstance(self._content, str | os.PathLike):
            return True
        return os.path.isfile(os.path.expanduser(self._content))  # noqa: PTH111, PTH113
