# A pause's reason became a spreadsheet formula

**Found by** a model that tested access control.

**Symptom.** With the reason `checking;=1+1;`, the exported CSV had the cell `=1+1` when split at
semicolons.

**Cause.** Names were checked for this pattern, but reasons were not.

**Fix.** The export writes each semicolon of the JSON details as `\u003b`, which decodes to the same
text. That covers stored records too.

**Cost.** None.

**Tests.** `test_audit_export_has_no_formula_when_split_at_semicolons` in
`tests/admin/test_request_authorization.py`.
