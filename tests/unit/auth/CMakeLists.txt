subspace_add_test(auth subspace_auth)
