# `store check` failed after one transient delete error

Found by an independent test of the stores.

## Symptom

An `InternalError` for some keys of a delete failed a correct store.

## Cause

The conformance kit reported it as a wrong answer, which is never repeated.

## Fix

It throws the `StorageException` of the result.

## Test

`TransientDeleteFailureTest`, which failed without the fix.

## Cost

None.
