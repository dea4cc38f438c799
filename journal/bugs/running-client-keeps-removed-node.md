# A running client sent its token to a removed node

A model that tested access found it.

## How it showed

An agent had the endpoint list that retired a node. During a restart of the remaining node, it sent requests with its token to the removed node's address.

## Cause

A transport kept every endpoint that it had ever had, as the last choice, because a long poll could be pending on it.

## Fix

The transport drops retired endpoints, and a wait for a teacher drops its polls and errors of them.

## Cost

A running client that cannot reach any current node fails, as a new one does.

## Test

`test_endpoint_that_is_retired_during_a_call_gets_the_token_no_more` in `tests/client/test_endpoint_list.py`. One assertion in that file required the old behaviour, and now requires the new.
