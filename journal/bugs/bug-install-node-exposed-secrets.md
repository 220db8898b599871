# `install-node` made keys and tokens readable for every user

An independent test of the operator's tools kept the configuration directory inside the unpacked archive. The script copied the whole archive to `/opt/varve`, and made it readable for all, with the TLS key, the node token and the store's credentials.

It now copies only the launcher, its options, the libraries, the service file and the license, and refuses a configuration directory among those. `.ci/check-release` installs such a layout, and searches the result for the key.
