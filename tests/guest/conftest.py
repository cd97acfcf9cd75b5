"""These tests change a whole machine, so they run only in the throwaway one that scripts/guest boots."""

import os

collect_ignore_glob = [] if "FARFENCE_GUEST" in os.environ else ["*"]
