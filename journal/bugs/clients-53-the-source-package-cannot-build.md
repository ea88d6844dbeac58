# clients-53: The Python client's source package could not build

**Status:** Fixed.

**Found by:** A model's review.

## How it showed
`python -m build clients/python` failed with "no .proto file".

## Cause
The files lie outside the project, and the source package had no copy.

## Fix
The build hook adds them.

## Tests
`./test.sh python` installs the client from its source package.
