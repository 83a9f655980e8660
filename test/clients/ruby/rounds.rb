# What the workloads share. Each takes HOST:PORT, and any error or wrong answer is fatal.
require "timeout"

PATIENCE = 120 # seconds for a round

def expect(got, want)
  raise "got #{got.inspect}, want #{want.inspect}" unless got == want
end

# Plays round 1, prints "ready", and goes on until the input ends.
def rounds
  $stdout.sync = true
  1.step do |n|
    Timeout.timeout(PATIENCE) { yield n }
    puts "ready" if n == 1
    return puts("#{n} rounds") if IO.select([$stdin], nil, nil, 0.2)
  end
end
