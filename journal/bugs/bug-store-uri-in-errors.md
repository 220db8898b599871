# Errors quoted a store URI with its password

Found by an independent test of the stores.

## Symptom

`endpoint=http://admin:PASSWORD@host` was printed in the error that refused it.

## Cause

Several checks quoted the value or the whole URI, as do `URI.create` and the option parser.

## Fix

No error about a store URI quotes it or a value. `StoreUris.parseUri` gives only the reason and the index. Two cases of `S3ConfigurationTest` expected the quoted endpoint, and now expect the rule.

## Test

`S3ResponseTest.errorAboutAUriQuotesNoValue`. All ten forms failed without the fix.

## Cost

None.
