# An import with an encoding mixed two editions of a file

**Found by** a second independent test of the clients. A file that was overwritten during `import --encoding` gave old rows, new rows and one value of both.

**Cause.** [The check for changes](bug-damaged-files-imported.md) looked only at the decoded copy. The suggested cause was right.

**Fix.** The user's file is compared before and after the copy. That also covers UTF-16 and `.gz` files.

**Test.** `ExactImportTest.refusesFileThatChangesWhileItIsDecoded`.

**Cost.** Two more reads of the file's attributes.
