# A reading of the tests that changed with stand-ins for seeds

A model that wrote none of these changes read them.

| Test | Change | Verdict |
|---|---|---|
| `test/secured` | It passes over the metrics of the follower and the autoscaler. A test in `cmd/spotkv` looks for them in the same three files | As strict for every metric that it checked before, since those files named none of these. The new test shows that they are registered, and not that a process serves them |
| The Terraform module's layout | It counts nine groups of two, in place of nine groups, and requires three empty on-demand ones | As strict: it now checks the sizes too. A further spot group of another size would pass unnoticed, but `module_edits` counts the machines |
| `failed_boots` | The template has a new variable, which the check sets as the module does for seeds and spot machines | As strict. A stand-in's boot is checked only by its text, in the layout's test |
