# One header of over 8,190 bytes got status 400

**Found by** a model that compared the public port with its documented limits.

**How it showed.** A request with one long header, such as a proxy's cookie, was refused although its
head was below the documented 32 KiB.

**Cause.** aiohttp's parser kept its own default for `max_field_size`.

**Fix.** That limit is now the head's. The headers that a node parses keep their limit of 512 characters.

**Cost.** None.

**Test.** `test_one_header_may_fill_the_head` in `tests/server/test_public_port.py`.
