"""The hard workloads by name, and the writing of one."""

import random
from argparse import Namespace
from typing import Any

from workload.trace_writer import write_serial_workload

from .administration import Administration
from .base import Workload
from .batch_jobs import BatchJobs
from .cohort_bursts import CohortBursts
from .general_education import GeneralEducation
from .last_seats import LastSeats
from .student_scripts import StudentScripts

HARD_WORKLOADS: dict[str, type[Workload]] = {
    "administration": Administration,
    "batch_jobs": BatchJobs,
    "cohort_bursts": CohortBursts,
    "general_education": GeneralEducation,
    "last_seats": LastSeats,
    "student_scripts": StudentScripts,
}


def write_hard_workload(options: Namespace) -> dict[str, Any]:
    """Write the workload that the options of create_parser describe, and return its statistics."""
    workload = HARD_WORKLOADS[options.name](random.Random(f"{options.name}:{options.seed}"), options.scale)
    requests = workload.generate_requests(options.rate, options.seconds, options.warmup_seconds)
    return write_serial_workload(workload.sampler, requests, options.output_directory)
