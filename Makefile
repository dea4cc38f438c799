PYTHON ?= python3
BIN := .venv/bin
INSTALLED := .venv/installed

.PHONY: install demo test faults lint clean

install: $(INSTALLED)

$(INSTALLED): pyproject.toml $(wildcard setup.py src/petrel/*/*.c src/petrel/*/*.h)
	test -x $(BIN)/uv || ($(PYTHON) -m venv .venv && $(BIN)/pip install --quiet uv)
	$(BIN)/uv pip install --quiet --compile-bytecode --python $(BIN)/python --reinstall-package petrel-distill --editable '.[dev]'
	touch $@

demo: install
	$(BIN)/petrel demo

test: install
	$(BIN)/pytest --numprocesses auto --maxprocesses 8 --dist loadfile --ignore tests/faults

# Each test runs a cluster, which needs about two cores.
faults: install
	$(BIN)/pytest tests/faults --numprocesses $$((($$(nproc) + 1) / 2)) --maxschedchunk 1

lint: install
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy

clean:
	rm -rf .venv build src/*.egg-info src/petrel/*/*.so
