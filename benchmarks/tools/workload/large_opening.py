"""The `large-opening` workload: ten times `opening`, mostly reads, with sections that fill."""

import math

from .opening import create_opening_traffic
from .traffic import Traffic

DEFAULT_OPTIONS = {"scale": 10, "rate": 200_000, "read_share": 0.8, "warmup_rate_share": 0.1}
FILLING_SECTION_SHARE = 0.2
# The net enrollments of a run with the default options.
SEAT_DEMAND_PER_STUDENT = 0.12
UNCHECKED_ENROLL_PERCENT = 25


def create_large_opening_traffic(seed: int, scale: float, hot_share: float) -> Traffic:
    """A filling section has free seats for a random part of the run, and students keep asking for it afterwards."""
    traffic = create_opening_traffic(seed, scale, hot_share)
    traffic.unchecked_enroll_percent = UNCHECKED_ENROLL_PERCENT
    model = traffic.sampler.model
    seat_demand = SEAT_DEMAND_PER_STUDENT * len(model.catalog.students)
    for section, share in traffic.section_weights.items():
        if traffic.rng.random() < FILLING_SECTION_SHARE:
            free_seat_count = math.ceil(traffic.rng.random() * share * seat_demand)
            section.capacity = model.counts[section.counter_index] + free_seat_count
            model.limits[section.counter_index] = section.capacity
    return traffic
