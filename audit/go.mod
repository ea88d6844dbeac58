module audit

go 1.25
