description: The lost pool stays empty. Replacements come in another, three to eight minutes later (scaled to 45 to 120 s).
extends: [wave-pipelined.yaml]
replacements: {after: 45s, up_to: 120s, pool: r6id.c}
duration: 190s
