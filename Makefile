PYTHON ?= python3
BIN := .venv/bin
INSTALLED := .venv/installed
# The extra process uses the time in which tests wait for their clusters.
PYTEST := $(BIN)/pytest --numprocesses $$(($$(nproc) + 1)) --maxprocesses 8 --dist loadfile
LONGEST_FIRST := -p tests.longest_first
# `make test` must take under 10 minutes on 2 cores, so it omits these and the tests marked `slow`.
SLOW_TESTS := \
	tests/admin/test_backup.py \
	tests/admin/test_object_storage.py \
	tests/admin/test_containers.py \
	tests/admin/test_damaged_backups.py \
	tests/admin/test_high_water_marks.py \
	tests/admin/test_incidents.py \
	tests/admin/test_key_rotation.py \
	tests/admin/test_lost_privacy.py \
	tests/admin/test_node_commands.py \
	tests/admin/test_openapi.py \
	tests/admin/test_proxy_set_update.py \
	tests/agent/test_agents.py \
	tests/agent/test_example.py \
	tests/aggregation/test_tracking.py \
	tests/client/test_site_installation.py \
	tests/dashboard \
	tests/history/test_pages.py \
	tests/history/test_pilot.py \
	tests/history/test_quality.py \
	tests/metadata/test_member_supervisor.py \
	tests/metadata/test_protocol_model.py \
	tests/metadata/test_start_rules_model.py \
	tests/server/test_combining_rule.py \
	tests/server/test_node_process.py \
	tests/server/test_public_port.py \
	tests/server/test_scan_interruptions.py \
	tests/simulation/test_accuracy_suite.py \
	tests/simulation/test_closed_loop.py \
	tests/simulation/test_populations.py \
	tests/simulation/test_round_benchmark.py \
	tests/simulation/test_simulate.py \
	tests/simulation/test_training_sites.py \
	tests/test_tutorial.py \
	tests/upgrade

.PHONY: install demo demo-on-conda-forge test test-slow test-slow-files test-marked-slow faults test-all lint clean

install: $(INSTALLED)

$(INSTALLED): pyproject.toml $(wildcard setup.py src/petrel/*/*.c src/petrel/*/*.h)
	test -x $(BIN)/uv || ($(PYTHON) -m venv .venv && $(BIN)/pip install --quiet uv)
	$(BIN)/uv pip install --quiet --compile-bytecode --python $(BIN)/python --reinstall-package petrel-distill --editable '.[dev]'
	touch $@

demo: install
	$(BIN)/petrel demo

demo-on-conda-forge: install
	$(BIN)/python .ci/install_conda_forge_package.py python .venv/conda-forge
	$(BIN)/uv pip install --quiet --python .venv/conda-forge/bin/python --reinstall-package petrel-distill .
	cd .venv/conda-forge && bin/petrel demo

# In the order of collection, the files that share a cluster run one after another.
test: install
	$(PYTEST) --no-loadscope-reorder -m "not slow" $(addprefix --ignore=,tests/faults $(SLOW_TESTS))

test-slow: test-marked-slow test-slow-files

test-slow-files: install
	$(PYTEST) $(SLOW_TESTS)

test-marked-slow: install
	$(PYTEST) -m slow $(addprefix --ignore=,tests/faults $(SLOW_TESTS))

# Each test runs a cluster, which needs about two cores.
faults: install
	$(BIN)/pytest tests/faults --numprocesses $$((($$(nproc) + 1) / 2)) $(LONGEST_FIRST)

# The three suites in one pool of processes. With more, the longest tests near their timeouts.
test-all: install
	$(BIN)/pytest --numprocesses $$((($$(nproc) + 1) / 2)) $(LONGEST_FIRST)

lint: install
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy

clean:
	rm -rf .venv build src/*.egg-info src/petrel/*/*.so
