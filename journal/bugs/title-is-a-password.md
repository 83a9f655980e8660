# A long title in a password file was a password

**Found by** a model-made reading of the project's records.

**How it showed.** A file with `production-gateway` above the password lets in whoever gives that title.

**Cause.** Every line is a password, and a password may have any form. The same two lines are a valid file in the middle of a rotation, so no rule on its text can refuse one and take the other.

**Fix.** A file has one bare line, or `spotkv-password:` before every line. Anything else is refused, so no line is a password by accident. The rule on the length of lines beside others is gone.
The cluster's secret had the same flaw, with a title of 32 characters. Beside others, a line that `spotkv secret` did not make now needs the mark `spotkv-secret:`.

**What else was tried.** Judging lines by their form, which [refused real passwords](password-beside-another.md).
On paper, taking a second line only at a reload. That catches every title at the start, but any gateway that is restarted or replaced during a rotation would refuse to start, and spot machines are replaced at any time.
A file for each password would need a restart to begin a rotation. The users file's `>` as the mark would change the meaning of a lone password that begins with it.

**Cost.** A process that is upgraded in the middle of a rotation refuses its file, and says why. The changelog has the step.

**Test.** `TestATitleIsNoPassword`, `TestATitleIsNoSecret`, and `test/faults/access/password_lines.py`.
