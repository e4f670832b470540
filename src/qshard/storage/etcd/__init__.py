"""The ledger in etcd, and the supervision of the members that coordinator nodes run."""
