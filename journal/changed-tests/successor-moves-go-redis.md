# The check of `--successor` no longer has redis-py

`successor_does_not_move.py` was expected to fail. Its case of go-redis is unchanged, and now holds.
Its two cases of redis-py asked for [what no server can do](../bugs/successor-does-not-move.md). `libraries_as_on_valkey.py` shows that redis-py, at its defaults, fails alike when a Valkey is stopped for good.
