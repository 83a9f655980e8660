"""Usage: python celery_jobs.py HOST:PORT. Starts a Celery worker, which loads this too, and gives it work."""

import os
import sys

from celery import Celery, chord

from rounds import PATIENCE, expect, rounds, worker

app = Celery("celery_jobs")


@app.task
def charge(amount):
    app.backend.client.incr("celery:charges")
    return amount


@app.task
def total(amounts):
    return sum(amounts)


@app.task(bind=True, acks_late=True)
def flaky(task):
    if not task.request.retries:
        raise task.retry(countdown=0.05)
    return "second try"


def play(n):
    bill, retried = chord(charge.s(n + i) for i in range(4))(total.s()), flaky.delay()
    expect([bill.get(PATIENCE), retried.get(PATIENCE)], [4 * n + 6, "second try"])
    expect(int(app.backend.client.get("celery:charges")), 4 * n)
    expect(len(app.control.ping(timeout=PATIENCE, limit=1)), 1)


if __name__ == "__main__":
    url = f"redis://{sys.argv[1]}"
    os.environ.update(CELERY_BROKER_URL=url, CELERY_RESULT_BACKEND=f"{url}/1")
    with worker("celery", "--quiet", "--app=celery_jobs", "worker", "--concurrency=2", "--task-events"):
        rounds(play)
