#!/usr/bin/env python3
"""Write a catalog and a trace, and print the statistics of the trace as JSON."""

import gc
import json

from hard_workloads.writer import HARD_WORKLOADS, write_hard_workload
from workload.large_opening import DEFAULT_OPTIONS, create_large_opening_traffic
from workload.opening import create_opening_traffic
from workload.options import create_parser, parse_positive_number
from workload.real_shape import create_real_shape_traffic
from workload.trace_writer import write_workload


def main() -> None:
    parser = create_parser(__doc__, ["opening", "large-opening", "real-shape", *HARD_WORKLOADS])
    parser.add_argument(
        "--hot-share", type=float, default=0.3, help="share of the requests for opening's hot department"
    )
    parser.add_argument("--read-share", type=float, default=0, help="share of reads; not in the hard workloads")
    parser.add_argument(
        "--warmup-rate-share",
        type=parse_positive_number,
        default=1,
        help="the warm-up's share of the rate; not in the hard workloads",
    )
    if parser.parse_args().name == "large-opening":
        parser.set_defaults(**DEFAULT_OPTIONS)
    options = parser.parse_args()
    if not 0 <= options.read_share <= 1:
        parser.error(f"--read-share must be between 0 and 1, got {options.read_share}")
    if not 0 <= options.hot_share <= 1:
        parser.error(f"--hot-share must be between 0 and 1, got {options.hot_share}")
    if not options.warmup_seconds >= 0:
        parser.error(f"--warmup-seconds must not be negative, got {options.warmup_seconds}")
    gc.disable()  # Generation creates no cyclic garbage, and full collections dominate the run time.
    if options.name in HARD_WORKLOADS:
        print(json.dumps(write_hard_workload(options)))
        return
    if options.name == "opening":
        traffic = create_opening_traffic(options.seed, options.scale, options.hot_share)
    elif options.name == "large-opening":
        traffic = create_large_opening_traffic(options.seed, options.scale, options.hot_share)
    else:
        traffic = create_real_shape_traffic(options.seed, options.scale)
    traffic.read_share = options.read_share
    traffic.warmup_rate_share = options.warmup_rate_share
    statistics = write_workload(
        traffic, options.rate, -options.warmup_seconds, options.seconds, options.output_directory
    )
    print(json.dumps(statistics))


if __name__ == "__main__":
    main()
