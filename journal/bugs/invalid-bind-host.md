# A mistake in `node.toml` was not named

**Found by** a model that tested the core.

**How it showed.** `bind_host = "192.0..2"` ended the node with a traceback. Other invalid addresses and syntax errors got messages that named neither the key nor the file.

**Cause.** The errors of the resolver and of the parser were passed on unchanged.

**Fix.** The messages name `bind_host` and its value, or `node.toml`.

**Cost.** None.

**Test.** `tests/server/test_node_config.py`.
