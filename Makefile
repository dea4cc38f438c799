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

faults: install
	$(BIN)/pytest tests/faults

lint: install
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy

clean:
	rm -rf .venv build src/*.egg-info src/petrel/*/*.so
