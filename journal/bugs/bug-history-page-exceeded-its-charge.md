# A page of history took more heap than its charge

A node with a heap of 1 GiB ran out of memory once in four runs, on a starved machine, while 300 change feeds caught up on versions of 200 tables each.

The node charges a page eight times its serialized size, about 150 bytes for each table of a version. A class histogram of a passing run showed two empty lists, each with an array, for each `TableDelta`:
protobuf allocates one even when the added list is empty, and deletion vectors had brought the second. A delta thus took about 380 bytes. The converter now adds only lists with elements, which leaves about 130.

No heap of the failing run was examined, so this cause is likely but not proved.
