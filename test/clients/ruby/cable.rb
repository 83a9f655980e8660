# Runs an ActionCable server, and two browsers that each see every state of an order.
require "logger"
require "active_support/all"
require "action_dispatch"
require "action_cable"
require "puma"
require "puma/server"
require "websocket/driver"
require_relative "rounds"

class OrderChannel < ActionCable::Channel::Base
  def subscribed = stream_from("cable:order")

  def report(data) = ActionCable.server.broadcast("cable:order", data["state"])
end

class Browser
  IDENTIFIER = { channel: "OrderChannel" }.to_json
  attr_reader :url

  def initialize(port)
    @url, @socket, @inbox = "ws://127.0.0.1:#{port}/", TCPSocket.new("127.0.0.1", port), []
    @driver = WebSocket::Driver.client(self)
    @driver.set_header("Origin", "http://127.0.0.1:#{port}")
    @driver.on(:message) { |event| @inbox << JSON.parse(event.data) }
    @driver.start
    expect(receive["type"], "welcome")
    tell("subscribe")
    expect(receive["type"], "confirm_subscription")
  end

  def write(bytes) = @socket.write(bytes)

  def tell(command, **data) = @driver.text({ command:, identifier: IDENTIFIER, data: data.to_json }.to_json)

  def receive
    @driver.parse(@socket.readpartial(4096)) while @inbox.delete_if { |message| message["type"] == "ping" }.empty?
    @inbox.shift
  end
end

ActionCable.server.config.logger = Logger.new($stderr, level: :warn)
ActionCable.server.config.cable = { adapter: "redis", url: "redis://#{ARGV.fetch(0)}" }.with_indifferent_access
web = Puma::Server.new(ActionCable.server)
port = web.add_tcp_listener("127.0.0.1", 0).addr[1]
web.run
courier, customer = Timeout.timeout(PATIENCE) { Array.new(2) { Browser.new(port) } }
rounds do |n|
  states = %w[placed paid cooked delivered].map { |state| "#{n} #{state}" }
  states.first(3).each { |state| ActionCable.server.broadcast("cable:order", state) }
  courier.tell("message", action: "report", state: states.last)
  [courier, customer].each { |browser| expect(states.map { browser.receive["message"] }.sort, states.sort) } # its own threads keep no order
end
