"""Who may do what: sites, operators, tokens, keys and the audit log."""
