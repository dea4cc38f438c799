# Splitting the schema, the node and the operator's client

It continues [the node's structure](structure.md). Nothing here was measured: the changes move code.

## Problem

Most changes edited the same seven files, of 173 to 590 lines each. `metadata/`, `protocol/` and `client/` were flat lists of about 35 modules each, and the recovery from a lost history was spread among them.

## Choices

| File | Chosen | Rejected |
|---|---|---|
| `metadata/records.py` | One module per subject, under one namespace `records` | Tables beside their transactions: the schema could no longer be listed, which a check of every table needs |
| `metadata/rounds.py` | Queries, screening and transitions | |
| `server/services.py` | `CoreServices`, which knows no round, and the catalog, upload and publishing services on top | Mixins that keep flat attribute names: they hide which services a second task must have again |
| `server/node.py` | The process, the peer handlers, the background loops and the HTTP application | |
| `server/methods.py`, `protocol/admin_messages.py` | One module per subject, with no common namespace | |
| `client/operator.py` | One base class per subject | Attributes such as `operator.sites`: documented calls would change |

`protocol/accounting.py` and `protocol/votes.py` stay where they are, because the manual names them.

## What the split exposed

The test for cycles between packages had not seen those that passed through a top-level module. `http` imported `services`, which imported `http` through the byte workers, so the application moved to `node/`. `methods` imported a report type from `scheduling`, which used `methods`, so that type moved to its method.
