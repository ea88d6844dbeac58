module knownissues

go 1.25
