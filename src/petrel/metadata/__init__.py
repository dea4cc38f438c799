"""Every cluster decision: etcd access, named transactions and member supervision."""
