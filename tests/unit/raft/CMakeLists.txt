subspace_add_test(raft subspace_raft)
