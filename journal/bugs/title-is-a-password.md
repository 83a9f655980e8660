# A long title in a password file is a password (open)

**Found by** a model-made reading of the project's records.

**How it showed.** A file with `production-gateway` above the password lets in whoever gives that title.

**Cause.** Every line is a password, and a password may have any form. The same two lines are a valid file in the middle of a rotation, so no rule on its text can refuse one and take the other.

**Fix.** None short of a new way to give several passwords, such as a file for each, and refusing today's files of several lines. That would stop the gateways of anyone who upgrades during a rotation. Lines of under 12 characters are refused.
A [users file](../users.md) is such a way, and has neither this bug nor that of the short password. Password files still work, and keep both.

**What else was tried.** Judging lines by their form, which [refused real passwords](password-beside-another.md).
On paper, taking a second line only at a reload. That catches every title at the start, but any gateway that is restarted or replaced during a rotation would refuse to start, and spot machines are replaced at any time.

**Cost.** None.

**Test.** `TestOpenBugALongTitleIsAPassword`.
