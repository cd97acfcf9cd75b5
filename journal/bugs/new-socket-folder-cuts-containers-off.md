# A new folder for the socket cuts containers off (open)

**Found by** a model, testing the unchanged programs of 0.7.0.

**How it shows.** The folder was removed while the daemon was stopped, as a unit without `RuntimeDirectoryPreserve` does. The container's pages were right afterwards, but each `fork` gave `ENOMEM`. A plain run recovered.

**Cause,** by reading. `add_paging` binds the folder, and that mount keeps the removed one. Neither `prepare_exec` nor the daemon notices.

**Lead.** No fix has been tried. Have the daemon mount the new folder there, or at least report the container.

**Test.** `test_a_container_forks_after_the_sockets_folder_is_made_anew`, in `tests/faults/containers/test_unusual_containers.py`, is expected to fail.
