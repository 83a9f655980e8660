"""Runs the Terraform module's boot script, as Terraform renders it, with a stand-in for every program. Some fetches from S3 are denied.

cloud-init runs the script once, and a group goes by EC2's health check. So a machine whose script has ended stays for good.
Right: the script tries again. In the end it switches the machine off, unless that is a seed, which nothing would replace.
"""
from pathlib import Path

from lib import *

TEMPLATE = os.path.abspath(os.environ.get("TEMPLATE", "../../deploy/terraform/boot.sh.tftpl"))


def boot(role, is_seed, denials):
    work = Path(Fleet().dir)
    values = {"role": role, "on_demand": is_seed, "in_group": not is_seed, "settings": "seed: []\n", "secrets": ["cluster.secret"], "name": "shop", "region": "here",
              "package": {"bucket": "b", "key": "k"}, "backup_flags": "--every=6h"}
    rendered = subprocess.run(["terraform", f"-chdir={work}", "console"], capture_output=True, text=True,
                              input=f'jsonencode(templatefile("{TEMPLATE}", {json.dumps(values)}))')
    need(rendered.returncode == 0, rendered.stderr)
    script = json.loads(json.loads(rendered.stdout.splitlines()[-1])).replace("/etc/spotkv", str(work))
    for name in "aws apt-get install cloud-init hostname systemctl poweroff sleep cat cut".split():
        denial = f'[ "$1" != s3 ] || {{ read -r n <{work}/left; echo $((n - 1)) >{work}/left; [ "$n" -le 0 ]; }}' if name == "aws" else ""
        (work / name).write_text(f'#!/bin/sh\necho {name} "$@" >>{work}/calls\n{denial}\n')
        (work / name).chmod(0o755)
    (work / "left").write_text(f"{denials}\n")
    subprocess.run(["/bin/bash", "-c", script], env={"PATH": work})
    calls = (work / "calls").read_text()
    expect(calls.count("apt-get") <= 1, "the script goes on after a step has failed")
    expect(role != "node" or "spotkv-node" not in calls or "enable chrony-wait" in calls, "the node would not wait for the clock")
    return [outcome for outcome, words in (("starts", f"enable --now spotkv-{role}"), ("is switched off", "poweroff")) if words in calls]


def story():
    def case(wanted, *machine):
        expect((got := boot(*machine)) == [wanted], f"it {' and '.join(got) or 'stays without its process'}")
        return wanted

    cases = {"a seed, denied long": lambda: case("starts", "node", True, 50)}
    for role in "node", "gateway", "backup":
        cases[f"{role}, denied once"] = lambda r=role: case("starts", r, False, 1)
        cases[f"{role}, denied long"] = lambda r=role: case("is switched off", r, False, 50)
    return every_case(cases)


check(story, private=True)
