# A status that came from the originals

`copies_never_elect` starts images of six machines behind a cut, and requires that their shards never become healthy. It once reported that they had.

The operator's commands cross that cut. An image that has not yet heard the other images still has the originals' addresses, and sends `spotkv status` there.
With the images started one by one, the status had six healthy shards and only the originals' addresses, until three or four images ran.

The check now first waits for a status that lists only the images. They then have the same 25 s in which to elect. An earlier election would still show, since the shards would stay healthy.

**Checked** by a model that did not write the change. It is as strict: the images get at least the same 25 s, and a status that never comes from them ends the check without a pass.
