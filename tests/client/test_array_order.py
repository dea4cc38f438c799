"""A site's arrays keep their order until it accepts a proxy set that it has seen."""

import random
from contextlib import suppress

import msgspec
import numpy as np
import pytest

from petrel import PetrelError, PredictionError
from petrel.client.errors import ArrayOrderError, ProblemError
from petrel.protocol.errors import Problem
from tests.client.ordered_network import FINDINGS, IMAGE_IDS, start_ordered_network


@pytest.fixture(scope="module")
def ordered(tmp_path_factory):
    with start_ordered_network(tmp_path_factory.mktemp("ordered")) as network:
        network.network.publish_round()
        yield network


def enrol_site(ordered, **options):
    """Return a site and its template, which both of its machines have exported."""
    site = ordered.add_site(**options)
    ordered.call_client(site, 1, "get_proxy_set")
    return site, ordered.call_client(site, 0, "get_proxy_set")


@pytest.mark.parametrize("call", ["upload", "export"])
def test_call_that_starts_in_an_outage_uses_another_machines_acceptance(ordered, call):
    site, _ = enrol_site(ordered)
    accepted = ordered.call_client(site, 1, "accept_proxy_set", ordered.update_proxy_set())
    ordered.drop_requests(2)
    if call == "upload":
        ordered.check_upload(site, 0, accepted)
    else:
        assert ordered.call_client(site, 0, "get_proxy_set").id == accepted.id


def test_running_client_downloads_in_the_order_that_another_machine_accepted(ordered):
    ordered.abandon_round()
    ordered.network.publish_round()
    site, _ = enrol_site(ordered)
    with ordered.create_client(site) as client:
        client.get_latest_teacher()
        accepted = ordered.call_client(site, 1, "accept_proxy_set", ordered.update_proxy_set())
        assert client.get_latest_teacher().image_ids == accepted.image_ids


@pytest.mark.parametrize("call", ["get_proxy_set", "get_latest_teacher"])
def test_array_of_a_running_job_is_refused_after_an_acceptance_elsewhere(ordered, call):
    site, _ = enrol_site(ordered)
    with ordered.create_client(site) as client:
        scores = ordered.create_scores(getattr(client, call)(), 0)
        ordered.call_client(site, 1, "accept_proxy_set", ordered.update_proxy_set())
        client.get_newest_proxy_set()
        with pytest.raises(PredictionError, match="has since accepted"):
            client.upload_predictions(scores)
        client.upload_predictions(ordered.create_scores(client.get_proxy_set(), 0))


@pytest.mark.parametrize("call", ["get_proxy_set", "get_teacher", "get_newest_proxy_set"])
def test_order_of_a_selected_set_or_version_is_guarded_too(ordered, call):
    ordered.abandon_round()
    version = ordered.network.publish_round()
    site, template = enrol_site(ordered)
    arguments = {"get_proxy_set": [template.id], "get_teacher": [version]}.get(call, [])
    with ordered.create_client(site) as client:
        scores = ordered.create_scores(getattr(client, call)(*arguments), 0)
        ordered.call_client(site, 1, "accept_proxy_set", ordered.update_proxy_set())
        with pytest.raises(PredictionError, match="has since accepted"):
            client.upload_predictions(scores)
        client.upload_predictions(ordered.create_scores(client.get_proxy_set(), 0))


def test_array_is_refused_after_two_orders_were_returned(ordered):
    ordered.abandon_round()
    ordered.network.publish_round()
    site, _ = enrol_site(ordered)
    new_id = ordered.update_proxy_set()
    with ordered.create_client(site) as client:
        client.get_proxy_set(new_id)
        scores = ordered.create_scores(client.get_latest_teacher(), 0)
        ordered.call_client(site, 1, "accept_proxy_set", new_id)
        with pytest.raises(PredictionError, match="has since accepted"):
            client.upload_predictions(scores)
        client.upload_predictions(ordered.create_scores(client.get_proxy_set(), 0))


def test_first_teacher_does_not_end_the_guard_of_the_newest_set(ordered):
    ordered.abandon_round()
    site, _ = enrol_site(ordered)
    with ordered.create_client(site) as client:
        scores = ordered.create_scores(client.get_newest_proxy_set(), 0)
        ordered.call_client(site, 1, "accept_proxy_set", ordered.update_proxy_set())
        client.get_latest_teacher()
        with pytest.raises(PredictionError, match="has since accepted"):
            client.upload_predictions(scores)
        client.upload_predictions(ordered.create_scores(client.get_proxy_set(), 0))


def test_job_that_polls_the_newest_set_still_uploads_in_the_accepted_order(ordered):
    site, template = enrol_site(ordered)
    ordered.update_proxy_set()
    with ordered.create_client(site) as client:
        client.get_newest_proxy_set()
        assert client.upload_predictions(ordered.create_scores(template, 0)).site == site.name


def test_scheduled_site_keeps_the_order_of_its_template(ordered):
    site, template = enrol_site(ordered, first_round=ordered.get_round_number() + 1)
    ordered.update_proxy_set()
    ordered.abandon_round()
    ordered.check_upload(site, "new", template)


def test_returning_site_keeps_its_order(ordered):
    site, template = enrol_site(ordered)
    number = ordered.get_round_number()
    ordered.operator.schedule_sites([site.name], last_round=number)
    ordered.update_proxy_set()
    ordered.abandon_round()
    [details] = ordered.operator.schedule_sites(
        [site.name], first_round=number + 1, cancel_departure=True
    )
    ordered.check_download(site, "new", template)
    ordered.check_upload(site, 0, template)
    assert not details.has_newest_proxy_set


def test_acceptance_of_an_undo_holds_on_another_machine(ordered):
    ordered.abandon_round()
    site, template = enrol_site(ordered)
    ordered.call_client(site, 1, "accept_proxy_set", ordered.update_proxy_set())
    ordered.call_client(site, 0, "get_proxy_set")
    ordered.update_proxy_set((template.image_ids, template.findings))
    ordered.call_client(site, 1, "accept_proxy_set")
    ordered.check_upload(site, 0, template)


def test_accepted_undo_does_not_change_the_body_of_an_upload(ordered):
    ordered.abandon_round()
    site, template = enrol_site(ordered)
    scores = ordered.create_scores(template, 0)
    expected = ordered.call_client(site, 0, "upload_predictions", scores)
    ordered.abandon_round()
    for table in (None, (template.image_ids, template.findings)):
        ordered.call_client(site, 0, "accept_proxy_set", ordered.update_proxy_set(table))
    assert ordered.call_client(site, 0, "upload_predictions", scores).sha256 == expected.sha256


@pytest.mark.parametrize("machine", [0, 1])
def test_acceptance_without_id_refuses_a_set_that_replaced_the_exported_one(ordered, machine):
    site, template = enrol_site(ordered)
    ordered.update_proxy_set()
    exported = ordered.call_client(site, 0, "get_newest_proxy_set")
    ordered.update_proxy_set()
    with pytest.raises(PetrelError, match="nothing was accepted"):
        ordered.call_client(site, machine, "accept_proxy_set")
    ordered.check_download(site, machine, template)
    ordered.call_client(site, machine, "accept_proxy_set", exported.id)
    ordered.check_upload(site, 0, exported)


def test_delayed_acceptance_does_not_undo_a_later_one(ordered):
    site, template = enrol_site(ordered)
    set_id, delayed = ordered.update_proxy_set(), []

    def delay_acceptance(exchange):
        if "/accept" not in exchange.path:
            return exchange.relay()
        delayed.append(exchange.path)
        problem = Problem("Refused", 400, "invalid_request", "delayed")
        return exchange.reply(400, msgspec.json.encode(problem))

    with ordered.create_client(site) as client:
        with ordered.intercept_requests(delay_acceptance), pytest.raises(ProblemError):
            client.accept_proxy_set(set_id)
        client.accept_proxy_set(template.id)
        with pytest.raises(ProblemError, match="another acceptance"):
            client.transport.send_request("POST", delayed[0])
        assert client.get_proxy_set().id == template.id
        assert client.accept_proxy_set(set_id).id == set_id
        assert client.transport.send_request("POST", delayed[0]).status == 200


def test_roster_never_takes_an_undone_finding(ordered):
    site, template = enrol_site(ordered)
    try:
        for name in ("added", "Added", "added"):
            ordered.update_proxy_set((template.image_ids, [*template.findings, name]))
        ordered.operator.approve_findings([site.name], ["added"])
        assert ordered.call_client(site, 0, "get_site").findings == ["added"]
    finally:
        ordered.update_proxy_set((template.image_ids, template.findings))


def test_site_causes_a_bounded_number_of_writes(ordered):
    site, template = enrol_site(ordered)
    with ordered.create_client(site) as client:
        path = f"/v1/proxy-sets/{template.id}/accept"
        answers = [client.transport.send_request("POST", path).decode(dict) for _ in range(34)]
        assert len({each["array_order"]["timestamp"] for each in answers}) == 32
        order = answers[0]["array_order"] | {"timestamp": 2**63 - 1}
        with pytest.raises(ProblemError, match="timestamp"):
            client.transport.send_request("POST", "/v1/site/array-order", json=order)


@pytest.mark.slow
def test_restore_changes_no_order(ordered):
    accepting_site, _ = enrol_site(ordered)
    backup = ordered.create_backup()
    new_site, template = enrol_site(ordered)
    table = ordered.create_table()
    set_id = ordered.update_proxy_set(table)
    accepted = ordered.call_client(accepting_site, 0, "accept_proxy_set", set_id)
    ordered.restore_backup(backup)
    accepting_site = ordered.operator.rotate_site_token(accepting_site.name)

    # The cluster lacks the accepted set until the operator repeats the update.
    ordered.check_upload(accepting_site, 0, accepted)
    ordered.check_download(accepting_site, 0, accepted)
    ordered.update_proxy_set(table)
    ordered.abandon_round()
    ordered.check_download(accepting_site, 0, accepted)
    ordered.check_upload(accepting_site, 1, accepted)

    ordered.operator.add_sites([new_site.name], tokens=[new_site.token])
    other_template = ordered.call_client(new_site, "new", "get_proxy_set")
    ordered.check_upload(new_site, 0, template)
    ordered.abandon_round()
    with ordered.create_client(new_site, "new") as client:
        scores = ordered.create_scores(other_template, 0)
        path = ordered.network.directory / "scores.npz"
        np.savez(path, scores=scores, findings=other_template.findings)
        for source in (scores, path):
            with pytest.raises(PredictionError, match="never accepted"):
                client.upload_predictions(source)
        with pytest.raises(PetrelError, match="never accepted"):
            client.get_latest_teacher()
        columns = dict(zip(other_template.findings, scores.T, strict=True))
        client.upload_predictions({"image_id": other_template.image_ids, **columns})
        client.accept_proxy_set(template.id)
    ordered.check_download(new_site, "new", template)


@pytest.fixture
def lost_acceptance(ordered):
    """A site and its two sets. A restore has lost the acceptance, which machine 0 never saw."""
    site, template = enrol_site(ordered)
    set_id = ordered.update_proxy_set()
    backup = ordered.create_backup()
    accepted = ordered.call_client(site, 1, "accept_proxy_set", set_id)
    ordered.restore_backup(backup)
    return site, template, accepted


@pytest.mark.slow
def test_array_in_the_order_of_a_lost_acceptance_is_refused(ordered, lost_acceptance):
    site, template, accepted = lost_acceptance
    with pytest.raises(PredictionError, match="may have lost an acceptance"):
        ordered.check_upload(site, 0, accepted)
    ordered.update_proxy_set((template.image_ids, template.findings[::-1]))
    with pytest.raises(PredictionError, match="may have lost an acceptance"):
        ordered.check_upload(site, 0, ordered.call_client(site, 0, "get_newest_proxy_set"))
    ordered.check_upload(site, 0, template)


@pytest.mark.slow
def test_lost_acceptance_is_recognized_after_a_later_update(ordered, lost_acceptance):
    site, template, accepted = lost_acceptance
    for table in (None, (template.image_ids, template.findings)):
        ordered.update_proxy_set(table)
        with pytest.raises(PredictionError, match=f"accept --id {accepted.id}"):
            ordered.check_upload(site, 0, accepted)
    ordered.call_client(site, 0, "accept_proxy_set", accepted.id)
    ordered.check_upload(site, 0, accepted)


@pytest.mark.slow
@pytest.mark.parametrize("is_update_lost", [False, True])
def test_labels_without_ids_are_refused_while_an_acceptance_may_be_lost(
    ordered, tmp_path, is_update_lost
):
    def save_teacher(site, name="labels.npy", call="get_latest_teacher"):
        ordered.call_client(site, 0, call).save(tmp_path / name)

    (site, template), (other_site, _) = enrol_site(ordered), enrol_site(ordered)
    backup = ordered.create_backup() if is_update_lost else None
    set_id = ordered.update_proxy_set(table := ordered.create_table())
    backup = backup or ordered.create_backup()
    accepted = ordered.call_client(site, 1, "accept_proxy_set", set_id)
    ordered.restore_backup(backup)
    if is_update_lost:
        ordered.update_proxy_set(table)

    for call in ("get_latest_teacher", "get_cached_teacher"):
        with pytest.raises(ArrayOrderError, match="may have lost"):
            save_teacher(site, call=call)
    assert not (tmp_path / "labels.npy").exists()
    save_teacher(site, "labels.csv")

    ordered.call_client(site, 1, "get_proxy_set")
    ordered.check_download(site, 0, accepted)
    ordered.call_client(other_site, 1, "accept_proxy_set", template.id)
    ordered.abandon_round()
    ordered.update_proxy_set()
    for each in (site, other_site):
        save_teacher(each)


@pytest.mark.slow
def test_labels_without_ids_are_refused_if_the_enrolment_was_lost_too(ordered, tmp_path):
    ordered.abandon_round()
    backup = ordered.create_backup()
    site, _ = enrol_site(ordered)
    set_id = ordered.update_proxy_set(table := ordered.create_table())
    ordered.call_client(site, 1, "accept_proxy_set", set_id)
    ordered.restore_backup(backup)
    ordered.operator.add_sites([site.name], tokens=[site.token])
    ordered.update_proxy_set(table)
    with pytest.raises(ArrayOrderError, match="may have lost"):
        ordered.call_client(site, 0, "get_latest_teacher").save(tmp_path / "labels.npy")

    ordered.abandon_round()
    new_site, _ = enrol_site(ordered)
    ordered.update_proxy_set()
    ordered.call_client(new_site, 0, "get_latest_teacher").save(tmp_path / "labels.npy")


@pytest.mark.slow
def test_later_update_needs_no_action_of_a_restored_site(ordered, tmp_path):
    ordered.abandon_round()
    site, _ = enrol_site(ordered)
    ordered.restore_backup(ordered.create_backup())
    ordered.network.publish_round()
    ordered.update_proxy_set()
    teacher = ordered.call_client(site, 0, "get_latest_teacher")
    teacher.save(tmp_path / "labels.npy")
    assert np.array_equal(np.load(tmp_path / "labels.npy"), teacher.labels)


@pytest.mark.slow
@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="neither the restored cluster nor this state directory has seen the acceptance",
)
def test_download_has_the_order_of_a_lost_acceptance(ordered, lost_acceptance):
    site, _, accepted = lost_acceptance
    ordered.check_download(site, 0, accepted)


class RandomHistory:
    """`orders` has the set that each site scores. Each site has two state directories."""

    def __init__(self, ordered, seed):
        self.ordered, self.random = ordered, random.Random(seed)
        self.sites, self.orders = {}, {}
        self.tables = [(IMAGE_IDS, FINDINGS)]
        ordered.network.publish_round()
        self.enrol_site()
        self.create_backup()

    def select_machine(self):
        return self.random.choice(list(self.sites.values())), self.random.randrange(2)

    def enrol_site(self):
        first_round = self.ordered.get_round_number() + self.random.randrange(2)
        site, template = enrol_site(self.ordered, first_round=first_round)
        self.sites[site.name], self.orders[site.name] = site, template

    def update_set(self):
        self.tables.append(self.ordered.create_table())
        self.ordered.update_proxy_set(self.tables[-1])

    def undo_update(self):
        self.update_set()
        self.accept_set()
        self.tables.append(self.tables[-2])
        self.ordered.update_proxy_set(self.tables[-1])

    def accept_set(self):
        site, machine = self.select_machine()
        exported = self.ordered.call_client(site, machine, "get_newest_proxy_set")
        if self.random.random() < 0.3:
            self.update_set()
            with suppress(PetrelError):
                self.ordered.call_client(site, machine, "accept_proxy_set")
                self.orders[site.name] = exported
        else:
            self.ordered.call_client(site, machine, "accept_proxy_set")
            self.orders[site.name] = exported

    def leave_and_return(self):
        site, _ = self.select_machine()
        self.ordered.abandon_round()
        number, operator = self.ordered.get_round_number(), self.ordered.operator
        operator.schedule_sites([site.name], last_round=number)
        self.ordered.abandon_round()
        operator.schedule_sites([site.name], first_round=number + 1, cancel_departure=True)

    def rotate_token(self):
        site, _ = self.select_machine()
        self.sites[site.name] = self.ordered.operator.rotate_site_token(site.name)

    def create_backup(self):
        self.backup = self.ordered.create_backup(), set(self.sites)

    def restore_backup(self):
        # An acceptance is lost for a state directory that has not seen it; see the test above.
        for site in self.sites.values():
            for machine in range(2):
                self.ordered.call_client(site, machine, "get_proxy_set")
        path, saved_names = self.backup
        self.ordered.restore_backup(path)
        if self.random.random() < 0.5:
            self.ordered.update_proxy_set(self.tables[-1])
            self.ordered.abandon_round()
        for name, site in self.sites.items():
            if name in saved_names:
                self.sites[name] = self.ordered.operator.rotate_site_token(name)
            else:
                self.ordered.operator.add_sites([name], tokens=[site.token])
        self.ordered.network.publish_round()

    def check_sites(self):
        self.ordered.abandon_round()
        for name, site in self.sites.items():
            for check in (self.ordered.check_upload, self.ordered.check_download):
                self.ordered.drop_requests(self.random.choice([0, 0, 1, 2]))
                check(site, self.random.randrange(2), self.orders[name])
        if self.random.random() < 0.4:
            self.ordered.network.publish_round()


@pytest.mark.slow
@pytest.mark.parametrize("seed", [1, 2])
def test_random_history_keeps_every_score_and_label_in_its_cell(tmp_path, seed):
    with start_ordered_network(tmp_path) as ordered:
        history = RandomHistory(ordered, seed)
        steps = [history.accept_set, history.check_sites] * 7 + [history.update_set] * 4
        steps += [history.enrol_site, history.undo_update, history.restore_backup] * 2
        steps += [history.leave_and_return, history.rotate_token, history.create_backup]
        history.random.shuffle(steps)
        for step in [*steps, history.check_sites]:
            print(step.__name__)
            step()
