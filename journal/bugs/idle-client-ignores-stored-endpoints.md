# An idle client ignored the newer endpoints in its state directory

A model that tested the operator's tools saw it once, and another reproduced it with mocked connections.

## How it showed

A program had one SDK client for each of two tasks, with one state directory. One client followed a move of all nodes and stored the new list. The other was idle meanwhile, and then failed on the retired endpoints until the program was restarted.

## Cause

`EndpointStore` read the file only when it was created. The report suggested a cause in the second task's verification of the list, but tasks are irrelevant: any two clients of one directory behaved so.

## Fix

After each failed request, the transport adopts a newer stored list. That includes a refusal, because a removed node that still runs serves a usable list only until the next key rotation. Reading before every request was rejected, since it would cost a file read on the normal path.

## Cost

Each failure reads one small file. The idle client's first request still goes to a retired endpoint, as does that of any site that has missed the change.

## Test

`test_idle_client_uses_the_list_that_another_task_has_stored` in `tests/client/test_endpoint_list.py`.
