extends: [../thin-zones.yaml, _small.yaml]
links: {zone_mbit: 5}
