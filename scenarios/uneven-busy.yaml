description: A silent loss on uneven hosts, at a rate that keeps 8 cores busy.
extends: [uneven-silent.yaml]
traffic: {rate: 5000}
