# A password that worked alone was refused beside another

**Found by** earlier fault tests of rotation.

**How it showed.** Adding a new password as a second line stopped a gateway from starting: at 19472a2 for 5 to 15% of generated ones, and after the first fix for every one under 12 characters.

**Cause.** Lines were judged by their form, to keep a JSON or YAML file from making `{` a password. Going by length alone then refused the short passwords that loopback allows.

**Fix.** A line of 12 characters or more may have any form. On loopback a shorter one may stand beside others, unless it has no letter or digit, looks like a heading, a key or a comment, or follows a line long enough to have been wrapped.

**What else was tried.** Nothing else. Taking every short line would make the tail of a wrapped line a password, which `test/faults/password_lines.py` forbids.

**Cost.** A short password of those forms still works only alone.

**Test.** `TestAPasswordOfAnyFormCanRotate`, `TestAFileWithAShortStrayLineIsRefused`; `test/faults/password_rotation.py`, `rotate_generated_password.py`.
