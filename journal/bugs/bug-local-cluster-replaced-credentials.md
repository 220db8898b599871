# A backup of a `varve up` cluster ignored the user's credentials

An independent test of everyday use backed up the local cluster to MinIO, with correct keys. It failed with `InvalidAccessKeyId`.

A command that opened the cluster's simulator set placeholder keys as system properties, which take precedence for every store of the process. The adoption in `varve up` did the same.

The placeholders are now registered only for that simulator's endpoint, and for the buckets of local clusters. Setting them only in the absence of other keys would still have hidden a role or a profile.

`SimulatorCredentialsTest` shows it.
