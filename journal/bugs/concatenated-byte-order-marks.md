# Concatenated CSV parts with byte order marks were refused

A model that tested the clients found it.

## How it showed

Two parts, each with a byte order mark and a quoted header, were refused. If the second part had no header, a proxy set or a site list did not read as the clean file does.

## Cause

The mark was removed only from parsed cells, and only to recognize a repeated header. A parser takes a quote after it for text.

## Fix

The reader removes the mark from the start of every line before it parses.

## Cost

Two more searches through the file's bytes.

## Test

The two forms with byte order marks of `test_form_is_accepted` in `tests/tables/test_common_reader.py`.
