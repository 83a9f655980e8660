# What a password file may hold

## Problem

Every line of the file opens the port, so a file of JSON once let in anyone who sent `{`. The first remedy was a pattern for markup, applied when a file had
several lines. A model-made review found that it refused 5 to 15% of generated passwords, and every phrase. That showed only in a rotation, when the second line
was added, and the gateway then did not start again. The wrong guess was that secrets and markup look different: generators use the same punctuation.

## Options

| Option | Verdict |
|---|---|
| A narrower pattern | Any pattern refuses some generator's output, and the surprise still comes in mid-rotation |
| The same pattern alone too | No surprise, but it refuses passwords that work today |
| A file for each password | No stray line can count, but it ends the documented rotation by a second line |
| Length alone | Chosen. JSON's braces, YAML's `---` and most tails of wrapped base64 have under 12 characters, and a key or certificate has over four lines |

## What it costs

A document whose lines are all long, such as `user: application` above `password: ...`, is now taken line by line. So is an unexpanded `${REDIS_PASSWORD}`.
In both cases the real password then fails, so the first client shows the mistake.

Nothing would show it for the cluster's secret, which every machine reads from the same bad file. So that file keeps one rule on form, the same alone and
beside another: no line in braces, angle brackets or PEM's dashes.

One case is left in which a password works only alone: under 12 characters, on loopback. It cannot be told from `Y6Y=` at the end of a wrapped line,
and refusing it alone would break the laptops that use one today.
