"""Applies Terraform modules to a mock of AWS (moto) with the real provider. A check that uses it must be private."""
import boto3
from lib import *

MOCK = "http://127.0.0.1:5000"  # in this check's own network
RELEASE = "0165adb7"
ENVIRONMENT = {"AWS_ACCESS_KEY_ID": "mock", "AWS_SECRET_ACCESS_KEY": "mock", "AWS_ENDPOINT_URL": MOCK, "AWS_DEFAULT_REGION": "us-east-1",
               "AWS_EC2_METADATA_DISABLED": "true", "AWS_EC2_METADATA_SERVICE_ENDPOINT": MOCK, "CHECKPOINT_DISABLE": "1", "GOMAXPROCS": "2"}
NETWORK = """
terraform {
  required_providers { aws = { source = "hashicorp/aws" } }
}
provider "aws" {
  region                  = "%(region)s"
  skip_metadata_api_check = true
  max_retries             = 3
}
resource "aws_vpc" "it" { cidr_block = "10.0.0.0/16" }
resource "aws_subnet" "it" {
  count             = 4
  vpc_id            = aws_vpc.it.id
  cidr_block        = "10.0.${count.index}.0/24"
  availability_zone = "us-east-1${["a", "b", "c", "d"][count.index]}"
}
resource "terraform_data" "secrets" { input = %(secrets)d }
"""


def subnets(*order):
    return f"[for i in {list(order)} : aws_subnet.it[i].id]"


CALL = {"subnet_ids": subnets(0, 1, 2), "image_id": '"ami-12c6146b"', "package": '{ bucket = "packages", key = "spotkv.deb" }', "tls": "false",
        "ssh": '{ key_name = "operators", cidrs = ["10.0.9.0/24"] }', "client_cidrs": '["10.0.0.0/16"]', "machines_per_pool": "4"}


class Workspace:
    """A caller of the module. All share one state."""

    def __init__(self, root, name, /, module, label="spotkv", region="us-east-1", secrets=1, **edits):
        self.dir, self.state = root / name.replace(" ", "-"), f"-state={root}/state"
        shutil.copytree(module, self.dir / "module")
        call = "".join(f"  {key} = {value}\n" for key, value in {"source": '"./module"', **CALL, **edits}.items())
        (self.dir / "main.tf").write_text(NETWORK % {"region": region, "secrets": secrets} + f'module "{label}" {{\n{call}}}\n')
        done = self.terraform("init", "-plugin-dir=" + os.environ["TF_PLUGINS"])
        need(done.returncode == 0, done.stderr)

    def terraform(self, command, *words):
        return subprocess.run(["terraform", f"-chdir={self.dir}", command, "-no-color", *words], capture_output=True, text=True)

    def plan(self, *words):
        """The refusal, if there is one. A plan that passes must keep all that holds data, and the security group."""
        done = self.terraform("plan", self.state, "-lock=false", "-out=plan", *words)
        if done.returncode:
            return " ".join(done.stderr.split())
        harm = []
        for resource in json.loads(self.terraform("show", "-json", "plan").stdout)["resource_changes"]:
            change = resource["change"]
            if (resource["type"], resource["name"]) in (("aws_instance", "seed"), ("aws_autoscaling_group", "pool"), ("aws_security_group", "machines")):
                moved = change["actions"] == ["update"] and change["before"].get("vpc_zone_identifier") != change["after"].get("vpc_zone_identifier")
                if moved or "delete" in change["actions"]:
                    harm.append(resource["address"])
        expect(not harm, f"the plan deletes or moves {len(harm)} resources, such as {harm[:1]}")
        return None

    def apply(self):
        expect(not (refusal := self.plan()), f"{self.dir.name} is refused: {refusal}")
        done = self.terraform("apply", self.state, "-parallelism=30", "plan")
        expect(done.returncode == 0, f"{self.dir.name} fails halfway: {done.stderr[-1500:]}")


def machines():
    """Each running machine that holds data, with its subnet and its name."""
    instances = [i for r in boto3.client("ec2").describe_instances()["Reservations"] for i in r["Instances"] if i["State"]["Name"] == "running"]
    named = {(i["InstanceId"], i.get("SubnetId"), tag["Value"]) for i in instances for tag in i.get("Tags", []) if tag["Key"] == "Name"}
    return {machine for machine in named if not machine[2].endswith(("-gateway", "-backup"))}


def start_mock(root):
    """Starts the mock, and leaves this process no way to any other AWS. Returns the folder of release 0.9's module."""
    kept = {name: os.environ[name] for name in ("PATH", "TF_PLUGINS")}
    system("sh", "-c", f"git -C ../.. archive {RELEASE} deploy/terraform | tar -xC {root}")
    os.environ.clear()
    os.environ.update(kept, HOME=str(root), **ENVIRONMENT)
    subprocess.Popen(["setpriv", "--pdeathsig=KILL", "moto_server", "-H", "127.0.0.1", "-p", "5000"], stdout=subprocess.DEVNULL, stderr=open(root / "moto.log", "w"))
    need(within(120, lambda: socket.socket().connect_ex(("127.0.0.1", 5000)) == 0), "moto did not start")
    return root / "deploy/terraform"
