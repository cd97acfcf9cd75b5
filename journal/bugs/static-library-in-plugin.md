# Plugins that linked the archive crashed when unloaded, and could not attach side by side

**Found by** a model, testing 0.4.0. After `dlclose` of a plugin with `libfarfence.a`, the program died of `SIGSEGV`. A second such plugin could not attach, and was told to check `ulimit -v`.

**Cause.** The evictor's code and stack lay in the plugin. Under `RTLD_LOCAL`, each plugin had its own state.

**Fix.** The state, and a pointer to the function that attaches, are unique symbols. The dynamic linker gives every copy the first definition, and never unloads its owner.
Pinning with `dlopen` would have drawn a linker's warning in static programs, and shared nothing.

A plugin can still hide those symbols. For that, pkg-config and CMake add `-z nodelete`, and a second copy is refused with the reason. Only GCC makes unique symbols.

**Cost.** The first such plugin stays loaded.

**Tests.** `tests/system/test_plugins.py`.
