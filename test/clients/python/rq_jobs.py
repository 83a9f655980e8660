"""Usage: python rq_jobs.py HOST:PORT. Starts an RQ worker, which loads this too, and gives it work."""

import sys
import time

import redis
import rq
from rq.command import send_stop_job_command

from rounds import PATIENCE, expect, rounds, worker


def charge():
    return rq.get_current_job().connection.incr("rq:charges")


def await_status(job, status):
    deadline = time.monotonic() + PATIENCE
    while job.get_status() != status and time.monotonic() < deadline:
        time.sleep(0.05)
    expect(job.get_status(), status)


def main(url):
    queue = rq.Queue(connection=redis.from_url(url))

    def play(n):
        first = queue.enqueue("rq_jobs.charge")
        second = queue.enqueue("rq_jobs.charge", depends_on=first)
        expect([job.latest_result(timeout=PATIENCE).return_value for job in (first, second)], [2 * n - 1, 2 * n])

    with worker(sys.executable, "-m", "rq.cli", "worker", "--quiet", "--with-scheduler", "--url", url, "urgent", "default"):
        rounds(play)
        endless = queue.enqueue(time.sleep, PATIENCE)
        await_status(endless, "started")
        send_stop_job_command(queue.connection, endless.id)
        await_status(endless, "stopped")


if __name__ == "__main__":
    main(f"redis://{sys.argv[1]}")
