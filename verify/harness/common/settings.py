"""The options and the random draws of the one plan that this process plays."""

import argparse
import random
from pathlib import Path

ROOT = Path(__file__).resolve().parents[3]
HARNESS = ROOT / "verify/harness"

args = argparse.Namespace()  # The command parses its options into this.
rng, evil = random.Random(), random.Random()  # One draws the load, and the other the faults.


def draws(purpose: object) -> random.Random:
    return random.Random(f"{args.seed} {purpose}")
