"""The operator's calls on rounds."""

from petrel.client.operator.session import OperatorSession
from petrel.protocol.messages import RoundInfo
from petrel.protocol.operator.rounds import Pause, PauseRequest, RoundForecast, RoundReport
from petrel.protocol.recovery.privacy_events import (
    PrivacyEvent,
)


class RoundCalls(OperatorSession):
    def get_current_round(self) -> RoundInfo:
        return self.transport.send_request("GET", "/v1/rounds/current").decode(RoundInfo)

    def get_round(self, round_number: int) -> RoundReport:
        return self._get(f"rounds/{round_number}", RoundReport)

    def forecast_round(self, round_number: int) -> RoundForecast:
        return self._get(f"rounds/{round_number}/forecast", RoundForecast)

    def close_round(self, round_number: int) -> RoundReport:
        """Needs the cluster key and, before the round's window, a writable cluster directory."""

        def describe_event() -> PrivacyEvent | None:
            current = self.get_current_round()
            is_early = (current.round, current.state) == (round_number, "scheduled")
            return PrivacyEvent(round_number, is_early_close=True) if is_early else None

        path = f"/v1/admin/rounds/{round_number}/close"
        return self._send_signed(path, None, RoundReport, describe_event)

    def abandon_round(self, round_number: int) -> RoundReport:
        return self._post(f"rounds/{round_number}/abandon", None, RoundReport)

    def skip_scan(self, round_number: int) -> None:
        """End the round's pending collusion scan without a result. Needs the cluster key."""
        self._post(f"rounds/{round_number}/skip-scan", None, object)

    def pause_rounds(self, reason: str = "") -> Pause:
        """Close and publish no round until `resume_rounds`. Uploads are still saved."""
        return self._post("pause", PauseRequest(reason), Pause)

    def resume_rounds(self, *, publish_suspended: bool = False) -> None:
        """Raises ProblemError while a closed round has suspended sites' votes, unless allowed."""
        query = "?publish_suspended=true" if publish_suspended else ""
        self._post(f"resume{query}", None, object)
