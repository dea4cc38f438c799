# An interrupt after the receipt gave exit status 130

A model that tested the clients found it.

## How it showed

`petrel upload` printed its receipt, received SIGINT, and was ended by it. A script that repeats a failed upload would count it in the next round too.

## Cause

The command ignored the signal with a Python handler. The interpreter resets such handlers before it unloads its modules.

## Fix

An exit function sets `SIG_IGN`, which the interpreter keeps. Setting it earlier would pass it to the child processes of a program that calls the command.

## Cost

None.

## Test

`test_interrupt_after_the_receipt_keeps_exit_status_0` in `tests/client/test_repeated_calls.py`.
