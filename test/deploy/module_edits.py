"""Applies release 0.9's Terraform module to a mock of AWS (moto) with the real provider, moves to today's module, and edits its call.

Right: an edit works, or its plan is refused. No edit ends, replaces or moves a seed or a pool, until an operator has deleted it.
Control: the edits are made to release 0.9's module, which must be wrong.
"""
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import boto3
from lib import *
from modules import Workspace, machines, start_mock, subnets

TWO_TYPES = '["m6gd.large", "m7gd.large"]'
BACKUPS = '{ bucket = "backups", kms_key_arn = "arn:aws:kms:us-east-1:123456789012:key/1" }'

# These are applied together, and must leave every seed and pool as it is. No group grows, since moto cannot launch from a changed template.
HARMLESS = {"subnet_ids": subnets(2, 0, 1), "image_id": '"ami-1e749f67"', "package": '{ bucket = "packages", key = "next.deb" }', "tls": "true",
            "ssh": '{ key_name = "others", cidrs = ["10.0.8.0/24"] }', "client_cidrs": '["10.1.0.0/16"]', "monitoring_cidrs": '["10.2.0.0/16"]',
            "spot_types": '["m6gd.large", "m7gd.large", "r6gd.large", "r7gd.large"]', "machines_per_pool": "2", "gateways": '{ count = 2, type = "m7g.large" }',
            "on_demand": '{ count = 6, type = "m7gd.large" }', "node_settings": "{ mtu = 9001 }", "backups": BACKUPS,
            "depends_on": "[terraform_data.secrets]", "secrets": 2}
# Each of these must be refused, with these words.
KEPT = "Instance cannot be destroyed"
HARMFUL = {"a new name": ({"name": '"carts"'}, KEPT), "two seeds": ({"on_demand": "{ count = 2 }"}, KEPT), "a type less": ({"spot_types": TWO_TYPES}, KEPT),
           "another subnet": ({"subnet_ids": subnets(0, 1, 3)}, "cannot move to other subnets"), "another region": ({"region": "us-west-2"}, "no matching EC2 Subnet"),
           "a quarter of the machines": ({"machines_per_pool": "1"}, "would cut")}


def story():
    signal.alarm(1800)
    root = Path(Fleet().dir)
    released = start_mock(root)
    today = released if CONTROL else "../../deploy/terraform"
    ec2, groups, began = boto3.client("ec2"), boto3.client("autoscaling"), time.monotonic()

    def step(name, **edits):
        before = machines()
        Workspace(root, name, **{"module": today, **edits}).apply()
        expect(not (lost := before - machines()), f"{name} ended {len(lost)} machines")
        say(f"{time.monotonic() - began:.0f} s: {name} keeps all {len(before)} machines")

    def refuse(name):
        edits, words = HARMFUL[name]
        refusal = Workspace(root, name, today, **edits).plan()
        expect(words in (refusal or ""), f"{name} gives {refusal!s:.600}")
        return "refused"

    step("release 0.9", module=released)
    need(len(machines()) == 5 + 9 * 4, f"the mock has {len(machines())} machines")
    step("the move from 0.9, with the subnets in another order", subnet_ids=subnets(1, 2, 0))
    with ThreadPoolExecutor(3) as pool:
        every_case({name: pool.submit(refuse, name).result for name in HARMFUL})
    step("a change of every other value", **HARMLESS)

    def end_seed(number):
        [instance] = [instance for instance, _, name in machines() if name == f"spotkv-seed-{number}"]
        ec2.modify_instance_attribute(InstanceId=instance, DisableApiTermination={"Value": False})
        ec2.terminate_instances(InstanceIds=[instance])

    def addresses(field="private_ip"):
        state = json.loads((root / "state").read_text())
        return [i["attributes"][field] for r in state["resources"] if r["type"] == "aws_network_interface" for i in r["instances"]]

    before = addresses()
    end_seed(0)
    end_seed(5)
    # AWS detaches an ended machine's interface, so that Terraform can delete it. Moto does not.
    ec2.delete_network_interface(NetworkInterfaceId=addresses("id")[5])
    for zone in range(3):
        groups.delete_auto_scaling_group(AutoScalingGroupName=f"spotkv-r7gd.large-{zone}", ForceDelete=True)
    # The backups go too. Their machine would be replaced for the changed seeds, which moto cannot do.
    smaller = {**HARMLESS, "backups": "null", "on_demand": "{ count = 5 }", "spot_types": '["m6gd.large", "m7gd.large", "r6gd.large"]'}
    step("dropping what an operator has deleted", **smaller)
    expect(sum("-seed-" in name for _, _, name in machines()) == 5 and addresses() == before[:5], "the dead seed was not replaced at its address")

    before = machines()
    # Moto ignores termination protection that is asked for at a launch. layout.tftest.hcl checks that the module asks.
    for instance in [instance for instance, _, name in before if "-seed-" in name]:
        ec2.modify_instance_attribute(InstanceId=instance, DisableApiTermination={"Value": True})
    done = Workspace(root, "a renamed call", today, label="store", **smaller).terraform("apply", f"-state={root}/state", "-auto-approve", "-parallelism=30")
    destroyed = [line.partition(":")[0] for line in done.stdout.splitlines() if "Destruction complete" in line]
    expect(not destroyed and before <= machines(), f"a renamed call destroys {destroyed}, and ends {len(before - machines())} machines")
    expect("disableApiTermination" in done.stderr, f"a renamed call gives {done.stderr[-1500:]}")
    return f"no edit lost a machine, and {len(HARMFUL)} were refused"


check(story, private=True)
