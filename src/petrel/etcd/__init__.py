"""The etcd client, the mirror with its transactions, and the supervisor of the local member."""
