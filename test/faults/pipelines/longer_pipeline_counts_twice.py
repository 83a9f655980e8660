"""plain_pipeline_counts_twice.py with 500,000 counters, so that it outlasts its client on an idle machine too.

Right: no counter is above 1. CONTROL=1 has the client wait."""
import os
import runpy

os.environ.setdefault("COUNT", "500000")
runpy.run_path(os.path.join(os.path.dirname(__file__), "plain_pipeline_counts_twice.py"))
