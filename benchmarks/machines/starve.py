#!/usr/bin/env python3
"""Usage: starve.py SHARE SECONDS. Takes that share of every core at real-time priority, as a busy host would."""

import multiprocessing
import os
import random
import sys
import time

MEAN_PERIOD_SECONDS = 0.009


def occupy_core(core: int, share: float, end_time: float) -> None:
    os.sched_setaffinity(0, {core})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    while time.monotonic() < end_time:
        period = random.uniform(0.5, 1.5) * MEAN_PERIOD_SECONDS
        busy_end_time = time.monotonic() + share * period
        while time.monotonic() < busy_end_time:
            pass
        time.sleep((1 - share) * period)


if __name__ == "__main__":
    share, seconds = map(float, sys.argv[1:])
    print(f"starving from {time.time():.1f}", flush=True)
    for core in os.sched_getaffinity(0):
        multiprocessing.Process(target=occupy_core, args=(core, share, time.monotonic() + seconds)).start()
