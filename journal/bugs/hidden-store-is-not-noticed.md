# A donor missed that its store had left its path

**Found by** a model.

**How it showed.** Every store was renamed, or its tmpfs was lazily unmounted and mounted afresh. Status stayed `ok`. The donors were then restarted together, found no stores, and programs lost their pages.

**Cause.** The donor asked only whether its file still had any name.

**Fix.** It compares its file with what the path names. A renamed file gets a link at the old name, which moves nothing. Otherwise the contents move to the path, also on another tmpfs. If that cannot be, the donor drains, and ends that drain once it can.

**Test.** `test_every_store_leaves_its_path_in_use` in `tests/faults/stores/test_damage_in_use.py`.
