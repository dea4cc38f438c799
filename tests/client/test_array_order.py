"""An array has the order of the set that the caller names; data with image IDs needs no name."""

import json
import random
import shutil

import numpy as np
import pandas as pd
import pytest

from petrel import ArrayOrderError, Client, NotSavedError, PetrelError, PredictionError
from tests.client.network import SiteShell
from tests.client.ordered_network import FINDINGS, IMAGE_IDS, start_ordered_network


@pytest.fixture(scope="module")
def ordered(tmp_path_factory):
    with start_ordered_network(tmp_path_factory.mktemp("ordered")) as network:
        network.network.publish_round()
        yield network


@pytest.fixture
def unchanged(tmp_path):
    """A cluster that has had one proxy set."""
    with start_ordered_network(tmp_path) as network:
        network.network.publish_round()
        yield network


def enrol_site(ordered, **options):
    """Return a site and its template, which both of its machines have exported."""
    site = ordered.add_site(**options)
    ordered.call_client(site, 1, "get_proxy_set")
    return site, ordered.call_client(site, 0, "get_proxy_set")


def export_update(ordered, site, table=None, machine=0):
    return ordered.call_client(site, machine, "get_proxy_set", ordered.update_proxy_set(table))


def create_frame(image_ids, findings):
    values = np.random.default_rng(0).random((len(image_ids), len(findings)))
    return pd.DataFrame(values, pd.Index(image_ids, name="image_id"), findings)


def check_arrays_are_refused(ordered, site, machine, cause):
    path = ordered.network.directory / "refused.npz"
    with ordered.create_client(site, machine) as client:
        scores = ordered.create_scores(proxy_set := client.get_proxy_set(), 0)
        np.savez(path, scores=scores, findings=proxy_set.findings)
        for source in (scores, scores.tolist(), path):
            with pytest.raises(PredictionError, match=f"{cause}.*proxy_set_id.*--proxy-set-id"):
                client.upload_predictions(source)
            assert cause in client.validate_predictions(source).problems[0]
        assert client.get_receipt(ordered.get_round_number()) is None
        for teacher in [
            client.get_latest_teacher(),
            client.get_cached_teacher(),
            client.wait_for_teacher(1),
            client.get_teacher(1),
        ]:
            for name in ("labels", "is_provisional"):
                with pytest.raises(ArrayOrderError, match=cause):
                    getattr(teacher, name)
            with pytest.raises(ArrayOrderError, match=cause):
                teacher.save(path.with_suffix(".npy"))
    assert not path.with_suffix(".npy").exists()


def test_array_needs_a_name_only_once_a_second_set_exists(unchanged):
    site, template = enrol_site(unchanged)
    unchanged.check_upload(site, 0, template, "unnamed")
    assert np.isfinite(unchanged.call_client(site, 0, "get_latest_teacher").labels).all()
    unchanged.abandon_round()
    for table in [(IMAGE_IDS[::-1], FINDINGS), (IMAGE_IDS, FINDINGS)]:
        unchanged.update_proxy_set(table)
        for machine in (0, table[0][0]):
            check_arrays_are_refused(unchanged, site, machine, "several proxy sets")


def test_named_set_does_not_depend_on_the_sites_other_uploads(ordered):
    site, template = enrol_site(ordered)
    updated = export_update(ordered, site)
    for scored_set in (updated, template, updated):
        ordered.drop_requests(2)
        ordered.check_upload(site, 1, scored_set)
        for expected_set in (template, updated):
            ordered.check_download(site, "new", expected_set)
        ordered.abandon_round()


def test_call_overrides_the_clients_set_and_that_overrides_the_environment(ordered, monkeypatch):
    site, template = enrol_site(ordered)
    updated = export_update(ordered, site)
    monkeypatch.setenv("PETREL_PROXY_SET_ID", updated.id)
    assert ordered.call_client(site, 0, "get_proxy_set").id == updated.id
    with ordered.create_client(site, proxy_set_id=template.id) as client:
        assert client.get_latest_teacher().image_ids == template.image_ids
        assert client.get_teacher(1, proxy_set_id=updated.id).image_ids == updated.image_ids


@pytest.mark.parametrize("method", ["get_round_proxy_set", "get_newest_proxy_set"])
def test_default_set_does_not_name_an_array_once_another_sets_ids_were_read(ordered, method):
    site, template = enrol_site(ordered)
    ordered.update_proxy_set()
    ordered.abandon_round()
    with ordered.create_client(site, proxy_set_id=template.id) as client:
        assert client.validate_predictions(ordered.create_scores(template, 0)).is_valid
        scores = ordered.create_scores(selected := getattr(client, method)(), 0)
        with pytest.raises(PredictionError, match=f"{template.id}.*{selected.id}"):
            client.upload_predictions(scores)
        assert client.validate_predictions(scores, proxy_set_id=selected.id).is_valid
        client.proxy_set_id = selected.id
        assert client.upload_predictions(scores).proxy_set == selected.id


def test_variable_does_not_name_an_array_once_a_command_has_exported_another_set(ordered, tmp_path):
    site, template = enrol_site(ordered)
    updated, shell = export_update(ordered, site), SiteShell(tmp_path, site)
    shell.environment["PETREL_PROXY_SET_ID"] = template.id
    np.save(tmp_path / "scores.npy", ordered.create_scores(template, 0))
    assert shell.run_petrel("validate", "scores.npy").returncode == 0
    export = shell.run_petrel("proxy-set", "export", "--newest")
    assert export.returncode == 0 and "must now name its set" in export.stderr
    refusal = shell.run_petrel("upload", "scores.npy")
    assert refusal.returncode == 1 and updated.id in refusal.stderr
    assert shell.run_petrel("upload", "scores.npy", "--proxy-set-id", template.id).returncode == 0


def test_unknown_set_is_refused_before_any_wait(ordered):
    site, template = enrol_site(ordered)
    with ordered.create_client(site, proxy_set_id="0" * 64) as client:
        with pytest.raises(NotSavedError, match="proxy-set list"):
            client.upload_predictions(ordered.create_scores(template, 0))
        with pytest.raises(PetrelError, match="proxy-set list"):
            client.wait_for_teacher(ordered.get_round_number(), timeout=60)


def test_commands_follow_the_advice_of_their_refusal(ordered, tmp_path):
    site, template = enrol_site(ordered)
    updated, shell = export_update(ordered, site), SiteShell(tmp_path, site)
    np.save(tmp_path / "scores.npy", ordered.create_scores(updated, 0))
    listed = json.loads(shell.run_petrel("proxy-set", "list", "--json").stdout)
    assert (listed["last_scored"], listed["newest"]) == (template.id, updated.id)
    for command in ["validate scores.npy", "upload scores.npy", "download --output=labels.npy"]:
        refusal = shell.run_petrel(*command.split())
        assert refusal.returncode == 1 and "--proxy-set-id" in refusal.stdout + refusal.stderr
        assert shell.run_petrel(*command.split(), "--proxy-set-id", updated.id).returncode == 0
    assert shell.run_petrel("download", "--output=labels.parquet").returncode == 0
    table = pd.read_parquet(tmp_path / "labels.parquet").set_index("image_id")
    expected = table.loc[updated.image_ids, updated.findings]
    assert np.array_equal(np.load(tmp_path / "labels.npy"), expected)
    assert shell.run_petrel("proxy-set", "list").stdout.endswith("last scored, newest\n")


def test_program_with_image_ids_is_unaffected_until_it_scores_the_new_set(unchanged):
    site = unchanged.add_site()
    new_ids, new_findings = ["added", *IMAGE_IDS[:0:-1]], [*FINDINGS, "Edema"]
    unchanged.update_proxy_set((new_ids, new_findings))
    unchanged.abandon_round()
    for machine, table in enumerate([(IMAGE_IDS, FINDINGS), (new_ids, new_findings)]):
        with unchanged.create_client(site, machine) as client:
            receipt = client.upload_predictions(create_frame(*table))
            unchanged.network.publish_round()
            teacher = client.wait_for_teacher(receipt.round)
        assert (teacher.image_ids, teacher.findings) == table
        _, is_published = teacher.get_batch(table[0])
        assert not is_published[0].any() and is_published[1:, :2].all()
        [details] = [each for each in unchanged.operator.list_sites() if each.name == site.name]
        assert details.has_newest_proxy_set == bool(machine)


def test_partial_table_counts_as_the_set_that_it_covers_best(unchanged):
    new_ids = [*IMAGE_IDS, *(f"added-{index}" for index in range(600))]
    unchanged.update_proxy_set((new_ids, FINDINGS))
    site, template = enrol_site(unchanged)
    unchanged.abandon_round()
    with unchanged.create_client(site) as client:
        for image_ids, expected_ids in [(new_ids[200:], new_ids), (IMAGE_IDS[:200], IMAGE_IDS)]:
            client.upload_predictions(create_frame(image_ids, FINDINGS), allow_partial=True)
            assert client.get_proxy_set().image_ids == expected_ids
            unchanged.abandon_round()
        with pytest.raises(PredictionError, match=f"(?s)fit none.*{template.id}"):
            client.upload_predictions(create_frame(new_ids[1:], FINDINGS))


def test_batch_needs_a_name_once_the_site_has_scored_other_columns(unchanged):
    site, _ = enrol_site(unchanged)
    expected, _ = unchanged.call_client(site, 0, "get_latest_teacher").get_batch(IMAGE_IDS)
    updated = export_update(unchanged, site, (IMAGE_IDS, FINDINGS[::-1]))
    unchanged.check_upload(site, 1, updated, "table")
    unchanged.abandon_round()
    with unchanged.create_client(site) as client:
        assert np.array_equal(client.get_latest_teacher().get_batch(IMAGE_IDS)[0], expected)
        unchanged.check_upload(site, 1, updated)
        with pytest.raises(ArrayOrderError, match="different columns"):
            client.get_latest_teacher().get_batch(IMAGE_IDS)
        labels, _ = client.get_latest_teacher(proxy_set_id=updated.id).get_batch(IMAGE_IDS)
    assert np.array_equal(labels, expected[:, ::-1])


def test_largest_enrolment_gets_the_set_of_its_first_round(ordered):
    set_id = ordered.update_proxy_set()
    ordered.abandon_round()
    sites = ordered.operator.add_sites([f"clinic-{index}" for index in range(50)])
    with Client(sites[-1]) as client:
        assert client.get_proxy_set().id == set_id


@pytest.mark.slow
@pytest.mark.parametrize("is_update_lost", [False, True])
def test_restore_gives_no_machine_an_array_in_another_order(unchanged, is_update_lost):
    site, template = enrol_site(unchanged)
    for machine in range(2):
        unchanged.call_client(site, machine, "get_latest_manifest")
    backup = unchanged.create_backup() if is_update_lost else None
    updated = export_update(unchanged, site, machine=1)
    unchanged.restore_backup(backup or unchanged.create_backup())

    # Machine 0 has never seen the update, although its program may already use that order.
    with pytest.raises(ArrayOrderError):
        unchanged.call_client(site, 0, "get_latest_teacher").labels[0]
    check_arrays_are_refused(unchanged, site, 0, "may have lost" if is_update_lost else "several")
    for machine, proxy_set in enumerate([template, updated]):
        unchanged.check_download(site, machine, proxy_set)
        unchanged.check_upload(site, machine, proxy_set)
        unchanged.abandon_round()


def test_state_directory_that_has_seen_a_second_set_refuses_arrays(unchanged):
    """The replayed answer is that of a cluster whose rollback no node has noticed."""
    site, _ = enrol_site(unchanged)
    with unchanged.create_client(site) as client:
        answer = client.transport.send_request("GET", "/v1/site").body
        unchanged.update_proxy_set()
        lost_set = client.get_newest_proxy_set()
    shutil.rmtree(unchanged.get_state_directory(site) / "v1" / "tokens")

    def replay_answer(exchange):
        return exchange.reply(200, answer) if exchange.path == "/v1/site" else exchange.relay()

    with unchanged.intercept_requests(replay_answer):
        check_arrays_are_refused(unchanged, site, 0, "several proxy sets")
        unchanged.check_upload(site, 0, lost_set)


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
        self.change_scored_set()
        self.tables.append(self.tables[-2])
        self.ordered.update_proxy_set(self.tables[-1])

    def change_scored_set(self):
        site, machine = self.select_machine()
        self.orders[site.name] = self.ordered.call_client(site, machine, "get_newest_proxy_set")
        if self.random.random() < 0.3:
            self.update_set()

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
        # A machine can use a set that the restore loses only if it has cached that set.
        for site in self.sites.values():
            for machine in range(2):
                self.ordered.call_client(site, machine, "get_proxy_set", self.orders[site.name].id)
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
        steps = [history.change_scored_set, history.check_sites] * 7 + [history.update_set] * 4
        steps += [history.enrol_site, history.undo_update, history.restore_backup] * 2
        steps += [history.leave_and_return, history.rotate_token, history.create_backup]
        history.random.shuffle(steps)
        for step in [*steps, history.check_sites]:
            print(step.__name__)
            step()
