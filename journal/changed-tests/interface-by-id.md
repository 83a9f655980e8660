# The mock's interface is found by its id

`test/deploy/module_edits.py` deletes an ended seed's interface, as AWS would let Terraform do. It looked the interface up by its address, and its set-up failed once, since the mock had drawn that address twice.
It now takes the id from Terraform's state. No expectation has changed.
