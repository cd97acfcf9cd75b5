#include "admin/server.h"

#include <sys/eventfd.h>

#include <algorithm>

#include "admin/operators.h"
#include "base/thread_room.h"
#include "net/waiter.h"
#include "wire/codec.h"
#include "wire/messages.h"

namespace farfence::admin {
namespace {

constexpr size_t kMaxJobs = 32;  // Bounds both the threads and the replies kept.

bool finished(const std::shared_future<std::string>& reply) {
  return reply.wait_for(0s) == std::future_status::ready;
}

// A command's thread that got no heap could not even word its error.
const std::string& text_of(const std::shared_future<std::string>& reply) try {
  return reply.get();
} catch (const std::bad_alloc&) {
  static const std::string kOutOfMemory = to_text(error("the daemon is out of memory"));
  return kOutOfMemory;
}

}  // namespace

Server::Server(Handler handler, net::ClusterKeys cluster_keys, const std::filesystem::path& operators_file)
    : handler_(std::move(handler)),
      cluster_keys_(std::move(cluster_keys)),
      reread_cluster_keys_(cluster_keys_.file(), [keys = cluster_keys_] { return keys.reread(); }),
      read_operators_(operators_file, [operators_file] { return read_operators(operators_file); }) {}

void Server::answer(net::ListenerPort& port, const net::Request& request) {
  wire::Reader reader(request.message);
  const auto* asked = reader.take<wire::Header>();
  if (asked == nullptr || asked->kind != wire::Kind::admin) return;
  wire::Header header{.kind = wire::Kind::admin, .id = asked->id};
  const auto reply_with = [&](wire::Status status) {
    header.status = status;
    port.reply(request.path, wire::Writer().put(header).bytes(), {});
  };

  const auto* wanted = reader.take<Slice>();
  const Bytes text = reader.rest();
  if (wanted == nullptr || text.size() > kMaxRequestBytes) return reply_with(wire::Status::malformed);

  const std::scoped_lock lock(mutex_);
  const Job* job =
      find_or_start(request.caller, asked->id, {reinterpret_cast<const char*>(text.data()), text.size()});
  if (job == nullptr || !finished(job->reply)) return reply_with(wire::Status::working);

  const Bytes reply = std::as_bytes(std::span(text_of(job->reply)));
  const Slice slice{.offset = static_cast<uint32_t>(std::min<size_t>(wanted->offset, reply.size())),
                    .total = static_cast<uint32_t>(reply.size())};
  port.reply(request.path, wire::Writer().put(header).put(slice).bytes(),
             reply.subspan(slice.offset, std::min(kSliceBytes, reply.size() - slice.offset)));
}

const Server::Job* Server::find_or_start(const CallerId& caller, uint64_t id, const std::string& text) {
  const auto known =
      std::ranges::find_if(jobs_, [&](const Job& job) { return job.id == id && job.caller == caller; });
  if (known != jobs_.end()) {
    jobs_.splice(jobs_.end(), jobs_, known);
    return &jobs_.back();
  }
  if (jobs_.size() == kMaxJobs) {
    const auto oldest = std::ranges::find_if(jobs_, finished, &Job::reply);
    if (oldest == jobs_.end()) return nullptr;
    jobs_.erase(oldest);
  }
  try {
    require_room_for_thread();
    jobs_.push_back({caller, id, std::async(std::launch::async, &Server::run, this, caller, id, text)});
  } catch (const std::system_error&) {
    std::promise<std::string> reply;  // Out of threads, perhaps for good. Other clients wait meanwhile.
    reply.set_value(run(caller, id, text));
    jobs_.push_back({caller, id, reply.get_future()});
  }
  return &jobs_.back();
}

std::string Server::run(const CallerId& caller, uint64_t id, const std::string& text) {
  try {
    const Json request = Json::parse(text);
    if (!request.at("command").is_string()) return to_text(error("the command is not a string"));
    std::string reply = to_text(obey(caller, id, request));
    return reply.size() <= kMaxReplyBytes ? reply : to_text(error("the reply is too large"));
  } catch (const std::exception& exception) {
    return to_text(error(fmt::format("bad request: {}", exception.what())));
  }
}

Json Server::obey(const CallerId& caller, uint64_t id, const Json& request) {
  if (!is_query(request)) {
    const auto operators = read_operators_();
    if (!operators) return error(operators.error());
    if (!operators->contains(public_key_text(caller)))
      return error("that needs an operator's key which is listed in " + read_operators_.path().string());
    if (auto refusal = changes_.refuse(id, request, clock_now())) return *std::move(refusal);
  }
  // The files first, so that a wait for them does not make the status old.
  Json reply = request.at("command") == "status" ? describe_keys() : Json::object();
  reply.update(handler_(request));
  return reply;
}

Json Server::describe_keys() {
  Json status;
  const auto operators = read_operators_();
  status["operators"] = operators.value_or(std::set<std::string>());
  if (!operators) status["operators_error"] = operators.error();
  if (const auto read = reread_cluster_keys_(); !read) status["cluster_keys_error"] = read.error();
  status["cluster_keys"] = cluster_keys_.fingerprints();
  const net::HeldKey key = cluster_keys_.held().front();
  status["trust"] = key->trust.summary();
  if (const Certificate& own = key->credential.certificate; own != Certificate()) {
    status["donor_key"] = fingerprint_of(own.donor);
    status["admitted_by"] = fingerprint_of(own.admitter);
  }
  return status;
}

Result<std::unique_ptr<Service>> Service::start(const net::Listener::Options& options,
                                                const std::filesystem::path& operators_file,
                                                Handler handler) {
  auto listener = net::Listener::create(options);
  FARFENCE_TRY(listener);
  Fd stopped(eventfd(0, EFD_CLOEXEC));
  if (!stopped) return fail_errno("cannot make an eventfd");
  return std::unique_ptr<Service>(new Service(std::move(*listener), std::move(stopped), options.cluster_keys,
                                              operators_file, std::move(handler)));
}

Service::Service(std::unique_ptr<net::Listener> listener, Fd stopped, net::ClusterKeys cluster_keys,
                 const std::filesystem::path& operators_file, Handler handler)
    : listener_(std::move(listener)),
      stopped_(std::move(stopped)),
      server_(std::move(handler), std::move(cluster_keys), operators_file),
      thread_([this](const std::stop_token& stop) { serve(stop); }) {}

void Service::serve(const std::stop_token& stop) {
  const std::stop_callback wake(stop, [this] { eventfd_write(stopped_.get(), 1); });
  const auto port = listener_->open_port(Traffic::control);
  while (!stop.stop_requested()) {
    if (const auto request = port->receive()) {
      server_.answer(*port, *request);
    } else {
      net::wait_readable({port->fd(), stopped_.get()}, port->next_due());
    }
  }
}

}  // namespace farfence::admin
