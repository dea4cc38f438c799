# Printed credentials had the token

A model that tested access found it. `repr(Credentials)` listed every field, so a program that logged the object, or a traceback with local variables, had the token. Both representations now have only the name and the endpoints.

`test_printed_credentials_omit_the_token` in `tests/protocol/test_credentials_repr.py` shows it.

The same model saw that an agent stays refused after its credentials file is replaced. That is no bug: every command reads the file once, and the agent reports the refusal as documented. The site guide now says to restart it.
