"""Runs `spotkv autoscale --aws-groups` against a mock of AWS (moto), and starts a real node for each instance of the groups.

Right: a dry run changes nothing. A machine with a notice is replaced at once, and ended only when it is empty. No other group is touched.
Control: the groups lack the tag, so the autoscaler refuses to run.
"""
import boto3
from lib import *

MOCK = "http://127.0.0.1:5000"  # in this check's own network
ENVIRONMENT = {"AWS_ACCESS_KEY_ID": "mock", "AWS_SECRET_ACCESS_KEY": "mock", "AWS_ENDPOINT_URL": MOCK, "AWS_REGION": "us-east-1", "AWS_DEFAULT_REGION": "us-east-1",
               "AWS_EC2_METADATA_DISABLED": "true", "AWS_EC2_METADATA_SERVICE_ENDPOINT": MOCK}
POOLS = [f"shop-{i}" for i in range(6)]


def story():
    signal.alarm(900)
    fleet = Fleet()
    os.environ.update(ENVIRONMENT, HOME=fleet.dir)
    fleet.environment.update(ENVIRONMENT, HOME=fleet.dir)
    subprocess.Popen(["setpriv", "--pdeathsig=KILL", "moto_server", "-H", "127.0.0.1", "-p", "5000"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    need(within(300, lambda: socket.socket().connect_ex(("127.0.0.1", 5000)) == 0), "moto did not start")
    aws = boto3.client("autoscaling")
    aws.create_launch_configuration(LaunchConfigurationName="node", ImageId="ami-12c6146b", InstanceType="m6gd.large")
    for name in [*POOLS, "shop-gateways", "other-0"]:
        tags = [] if name == "shop-gateways" or CONTROL else [{"Key": "spotkv-market", "Value": "spot", "PropagateAtLaunch": False}]
        aws.create_auto_scaling_group(AutoScalingGroupName=name, LaunchConfigurationName="node", MinSize=1, MaxSize=5, DesiredCapacity=1,
                                      AvailabilityZones=["us-east-1a"], Tags=tags)

    def instances():
        return {g["AutoScalingGroupName"]: [i["InstanceId"] for i in g["Instances"]] for g in aws.describe_auto_scaling_groups()["AutoScalingGroups"]}

    def boot():
        listed = instances()
        for number, pool in enumerate(POOLS):
            for instance in set(listed[pool]) - set(fleet.address):
                fleet.node(instance, pool, f"z{number % 3}", "--term-notice", "10m")
        return listed

    before = boot()
    fleet.found(8)
    client = fleet.gateway(seeds=fleet.addresses([before[pool][0] for pool in POOLS[1:]]))
    carts = {f"cart{i}": f"tea{i}" for i in range(50)}
    for key, value in carts.items():
        client.insist("SET", key, value)
    [doomed] = before[POOLS[0]]
    fleet.send(signal.SIGTERM, doomed)
    need(within(60, lambda: any(m.get("deadline") for m in fleet.status().get("machines", []))), "the notice does not show")

    rehearsal = fleet.command("autoscale", "--aws-groups", "shop-", "--dry-run")
    expect(f"would grow {POOLS[0]} to" in rehearsal.stdout, f"a dry run says {rehearsal.stdout} {rehearsal.stderr}")
    expect(instances() == before, "a dry run changed the groups")

    fleet.start("autoscaler", "autoscale", "--seed", fleet.addresses([before[pool][0] for pool in POOLS[1:]]), "--aws-groups", "shop-", "--every", "1s")
    expect(within(180, lambda: doomed not in boot()[POOLS[0]], pause=1), "the machine with the notice was not given back")
    held = [m["replicas"] for m in fleet.status()["machines"] if m["name"] == doomed]
    expect(not any(held), f"it was ended with {held} replicas")
    after = boot()
    expect(after[POOLS[0]], "it has no replacement")
    expect(all(set(before[pool]) <= set(after[pool]) for pool in POOLS[1:]), "another machine was ended")
    expect(all(after[name] == before[name] for name in ("shop-gateways", "other-0")), "a group that is not the cluster's was changed")
    expect(all(client.insist("GET", key) == value.encode() for key, value in carts.items()), "a cart is missing")
    return "the machine was replaced, and then given back"


check(story, private=True)
