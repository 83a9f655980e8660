"""Applies the Terraform module to a mock of AWS, and ends a seed's machine. Nobody runs Terraform again.

Right: a machine takes its place, as one does in a pool.
Control: the ended machine is one of a pool, which the mock replaces.
"""
from pathlib import Path

import boto3
from lib import *
from modules import Workspace, machines, start_mock


def story():
    signal.alarm(1800)
    root = Path(Fleet().dir)
    start_mock(root)
    Workspace(root, "today", "../../deploy/terraform", machines_per_pool="1").apply()
    before = machines()
    instance, _, name = min(machine for machine in before if ("-seed-" in machine[2]) != CONTROL)
    ec2 = boto3.client("ec2")
    ec2.modify_instance_attribute(InstanceId=instance, DisableApiTermination={"Value": False})
    ec2.terminate_instances(InstanceIds=[instance])
    need(instance not in {machine[0] for machine in machines()}, "the machine has not ended")
    expect(within(10, lambda: machines() - before), f"nothing has replaced {name}")
    return f"{name} was replaced"


check(story, private=True)
