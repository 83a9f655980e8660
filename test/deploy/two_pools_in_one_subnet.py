"""Applies release 0.9's Terraform module to a mock of AWS, with subnets that are not sorted. An operator then deletes one pool's group,
and today's module plans to make it again.

Right: the three pools of each machine type are in three subnets, and so in three zones.
Control: the subnets were sorted.
"""
from pathlib import Path

import boto3
from lib import *
from modules import Workspace, start_mock, subnets

TYPE = "m6gd.large"


def story():
    signal.alarm(1800)
    root = Path(Fleet().dir)
    released = start_mock(root)
    in_order = f"sort({subnets(0, 1, 2)})"
    call = {"subnet_ids": in_order if CONTROL else f"reverse({in_order})", "machines_per_pool": "1"}
    groups = boto3.client("autoscaling")

    def places():
        described = groups.describe_auto_scaling_groups()["AutoScalingGroups"]
        return [group["VPCZoneIdentifier"] for group in described if TYPE in group["AutoScalingGroupName"]]

    Workspace(root, "release 0.9", released, **call).apply()
    need(len(set(places())) == 3, f"release 0.9 has put the pools in {places()}")
    groups.delete_auto_scaling_group(AutoScalingGroupName=f"spotkv-{TYPE}-0", ForceDelete=True)
    # This only plans, since the mock cannot launch from a changed template.
    today = Workspace(root, "today", "../../deploy/terraform", **call)
    refusal = today.plan()
    if refusal:
        need(not CONTROL, refusal)
        return f"the plan is refused: {refusal}"
    changes = json.loads(today.terraform("show", "-json", "plan").stdout)["resource_changes"]
    planned = [c["change"]["after"]["vpc_zone_identifier"][0] for c in changes if c["type"] == "aws_autoscaling_group" and TYPE in c["address"]]
    need(len(planned) == 3, f"the plan has these pools: {planned}")
    expect(len(set(planned)) == 3, f"the plan puts three pools of {TYPE} in {len(set(planned))} subnets")
    return "the plan puts the new group in the subnet of the deleted one"


check(story, private=True)
