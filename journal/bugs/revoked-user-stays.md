# Connections outlasted their rights

**Found by** a model tester, on real processes of `92107043`.

**How it showed.** A user lost `+subscribe`, and its subscriber still got messages. A removed user's 20 idle connections kept a valid user out of a gateway with `--max-clients 20`.

**Cause.** A subscription was checked again only for its channel. A connection whose password was gone was closed only at its next command.

**Fix.** Each subscription is checked as its own command. A connection whose password is gone has 30 s to give another, as a new one has, and is then closed.

**Cost.** None.

**Test.** `TestASubscriberEndsWithItsRightToTheCommand`, `TestARemovedUsersIdleConnectionsAreClosed`, and `revoked_user_stays.py`.
