# Sidekiq's own program loads this for its jobs. Run by itself, it starts that program and gives it work.
require "sidekiq"
require "sidekiq/api"
require_relative "rounds"

Redis.silence_deprecations = true if defined?(Redis)
Sidekiq.logger.level = Logger::ERROR

# Any error that the server reports ends it.
Sidekiq.configure_server do |config|
  config.logger.level = Logger::ERROR
  config.error_handlers.replace([lambda do |error, _context, _config = nil|
    warn error.full_message
    exit!(1)
  end])
end

class Charge
  include Sidekiq::Job

  def perform(order)
    Sidekiq.redis { |kv| kv.rpush("sidekiq:charged", order) }
  end
end

class Checkout
  include Sidekiq::Job
  sidekiq_options queue: "urgent"

  def perform(order) = Charge.perform_async(order)
end

def charge_orders
  total = 1
  Charge.perform_in(1, "late") # which Sidekiq looks for every few seconds
  rounds do |n|
    orders = Array.new(6) { |i| "#{n}:#{i}" }
    orders.first(3).each { |order| Checkout.perform_async(order) }
    Charge.perform_bulk(orders.last(3).zip)
    total += orders.size
    sleep 0.02 until (orders - Sidekiq.redis { |kv| kv.lrange("sidekiq:charged", -20, -1) }).empty?
  end
  charged = -> { Sidekiq.redis { |kv| kv.lrange("sidekiq:charged", 0, -1) } }
  Timeout.timeout(PATIENCE) { sleep 0.2 until charged.call.include?("late") }
  stats = Sidekiq::Stats.new
  expect([charged.call.size, stats.enqueued, stats.failed, stats.processes_size], [total, 0, 0, 1])
end

if $PROGRAM_NAME == __FILE__
  ENV["REDIS_URL"] = "redis://#{ARGV.fetch(0)}/#{Sidekiq::VERSION.to_i < 8 ? 0 : 9}" # both versions run at once, with the same keys
  worker = spawn("#{__dir__}/#{Sidekiq::VERSION.to_i < 8 ? "ruby" : "current"}", "-rsidekiq/cli", "-e", "Sidekiq::CLI.instance.tap(&:parse).run", "--", "-r", File.expand_path(__FILE__), "-q", "urgent", "-q", "default", out: :err)
  begin
    charge_orders
  ensure
    Process.kill("TERM", worker)
    Process.wait(worker)
  end
  expect($?.exitstatus, 0)
end
