# A password that worked alone was refused beside another

**Found by** a model-made test of rotating passwords.

**How it showed.** Adding a new password as a second line stopped a gateway from starting: at 19472a2 for 5 to 15% of generated ones, and after the first fix for every one under 12 characters.

**Cause.** Lines were judged by their form, to keep a JSON or YAML file from making `{` a password. Going by length alone then refused the short passwords that loopback allows.

**Fix.** Each of several passwords [has a mark](title-is-a-password.md), and may have any form. On loopback it may have any length.

**What else was tried.** Taking any short line that did not look like markup, a heading or the tail of a wrapped line. That was a guess at the file's syntax again: a title of one word, or the tail
of a line of 32 characters, became a password, and a test had to be weakened for it. It was undone.

Taking a short line at a start only if it comes first, where a rotation leaves the old password. Built and run, that took `---` and `[default]` above a real password, and `TestAFileWithAShortStrayLineIsRefused` failed.
No rule on bare lines can do better: a password may be any text, so the file of a short password in rotation is also the file of a title. A refusal at the start is loud and is mended in a minute, and a guessable password is silent.
Starting without the short line would lock its clients out of a gateway that reports itself ready, so a rolling restart would go on to the others.

**Cost.** That of the mark.

**Test.** `TestAPasswordOfAnyFormCanRotate`, `TestAShortPasswordThatIsInUseCanRotate`, `TestAFileWithAShortStrayLineIsRefused`; `test/faults/access/password_rotation.py`, `rotate_generated_password.py`.
For a start in the middle of a rotation, `TestAProcessStartsWhileAShortPasswordRotates` and `short_password_at_start.py`.
