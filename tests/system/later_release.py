"""Makes up a later release, which adds a feature, a field and a message to each format.

The edits find their places by the names of types and functions. Only the units that they concern are compiled, and
the rest comes from the build. later_release.h has what the daemons do with the additions.
"""

import fcntl
import re
import shlex
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from local_cluster import BUILD, ROOT, execute

RELEASE = "99.0.0"
FEATURE = "(uint64_t{1} << 63)"
FIELD = 42  # In heartbeats, and in the terms of runs.
TARGETS = ["bin/farfence", "lib/libfarfence.so", "lib/libfarfence-preload.so"]
# A file must be compiled again if it is edited, or sees one of these change.
CHANGED = re.compile(r"kFeatures|kRelease|Announcement::own|shared_features|Heartbeat\b|"
                     r"sizeof\((channel::Channel|HostRecord|PartitionRecord)\)|sizeof \*channel_")


class Source:
    """A copy of src. Each edit must match exactly one place among the files of a folder."""

    def __init__(self, path):
        self.path = shutil.copytree(ROOT / "src", path)
        self.edited = set()

    def replace(self, folder, pattern, replacement, prefix=""):
        files = [file for file in (self.path / folder).rglob("*.[hc]*") if not file.stem.endswith(("_test", "_fuzz"))]
        places = [(file, match) for file in files for match in re.finditer(pattern, file.read_text(), re.M | re.S)]
        assert len(places) == 1, f"{pattern} is in {len(places)} places of src/{folder}: update {__file__}"
        file, match = places[0]
        file.write_text(prefix + match.string[:match.start()] + replacement(match) + match.string[match.end():])
        self.edited.add(file)

    def change_constant(self, folder, name, value):
        self.replace(folder, rf"\b{name} =\s+([^;]+);", lambda match: f"{name} = {value.replace('OLD', match[1])};")

    def add_member(self, folder, struct, member):
        self.replace(folder, rf"^(struct {struct} {{.*?^)}};", lambda match: f"{match[1]}{member};\n}};")

    def take_spare_byte(self, folder, struct, member):
        def shortened(match):
            return f"{match[1]}uint8_t {member} = 0;" + (f"Spare<{match[2]} - 1> spare{{}};" * (match[2] != "1"))

        self.replace(folder, rf"^(struct {struct} {{.*?)Spare<(\d+)> spare{{}};", shortened)

    def add_value(self, folder, enum, value):
        self.replace(folder, rf"^(enum class {enum} : \w+ {{.*?^)}};", lambda match: f"{match[1]}{value},\n}};")

    def begin_with(self, folder, function, code):
        prefix = "" if folder == "client" else f'#include "{Path(__file__).with_suffix(".h")}"\n'
        self.replace(folder, rf"^[\w\[][^\n;(]* {function}\([^;{{]*{{", lambda match: match[0] + code, prefix)

    def append(self, path, code):
        with open(self.path / path, "a") as file:
            file.write(code)
        self.edited.add(self.path / path)


def add_to_wire(source):
    source.change_constant("wire", "kFeatures", f"OLD | {FEATURE}")
    source.add_member("wire", "Heartbeat", f"uint64_t later = {FIELD}")
    source.add_value("wire", "Kind", "later = 200")
    source.begin_with("host/daemon", "serve", "const auto later_asker = later::keep_asking(caller, options.seeds);")
    source.begin_with("donor", "Donor::serve", """
        later::note_heartbeat(exchange.header, exchange.rest);
        if (exchange.header.kind == wire::Kind::later && (exchange.request.features & later::kFeature) != 0)
          return exchange.send(exchange.begin_reply(0));""")


def add_to_channel(source):
    source.change_constant("channel", "kFeatures", f"OLD | {FEATURE}")
    source.add_member("channel", "Channel", "std::atomic<uint64_t> later_pid")
    source.add_value("channel", "Call", "later = 200, known_to_nobody")
    source.take_spare_byte("channel", "RunSpec", "later_term")
    source.begin_with("client", "Invitation::make", f"""
        if (channel::RunSpec later = spec; std::exchange(later.later_term, {FIELD}) == 0) {{
          if (later.name.view() == "needy") later.needs |= {FEATURE};
          return make(socket_path, later);
        }}""")
    source.begin_with("client", "fork_once", f"""{{
        channel::Channel& shared = attachment.host.evictor.channel();
        const auto is_unknown = [&](channel::Call call) {{
          attachment.host.call(call);
          return shared.mailbox.refusal == channel::Refusal::unknown;
        }};
        if (!is_unknown(channel::Call::known_to_nobody)) stop_program({{"an unknown call has no plain answer"}});
        if (const uint64_t daemon = shared.daemon_incarnation; shared.ends.both_have({FEATURE})) {{
          shared.later_pid = attachment.process_id;
          if (is_unknown(channel::Call::later) && shared.daemon_incarnation == daemon)
            stop_program({{"the daemon lacks a feature that it announces"}});
        }}}}""")
    source.begin_with("host", "Calls::carry_out", """
        if (call.kind == channel::Call::later) {
          later::note(fmt::format("call of {}", context_.channel.later_pid.load()),
                      context_.channel.ends.both_have(later::kFeature));
          return channel::Refusal::none;
        }""")
    source.begin_with("host", "Handshake::admit", """
        later::note(fmt::format("term of {} from {}", hello.spec.name.view(), hello.release.view()),
                    hello.spec.later_term);""")


def add_to_filter(source):
    """Every shell asks for its parent as it starts."""
    source.append("client/traps/call_filter.h", "namespace farfence::client { MaybeFailure add_later_filter(); }")
    source.append("client/traps/call_filter.cpp", """
        namespace farfence::client {
        MaybeFailure add_later_filter() {
          constexpr auto kProbe = static_cast<Probe>(0xfa1200ff);
          if (error_for(kProbe) == kProbesAnswer) return std::nullopt;
          SeccompProgram filter(SECCOMP_RET_ALLOW);
          answer_count(filter);
          answer(filter, kProbe);
          filter.add(SYS_getppid, kTrap, {unmarked()});
          return install_for_process(filter);
        }}""")
    source.begin_with("client", "ensure_filter", """
        if (const MaybeFailure failure = add_later_filter()) stop_program({failure->reason.view()});""")


def add_to_state(source):
    """Both records grow longer. The new kind of message is a file."""
    source.add_member("host/state", "HostRecord", "uint64_t later_starts")
    source.add_member("host/state", "PartitionRecord", "uint64_t later_takeovers")
    source.begin_with("host", "note_own_features", """
        later::note("starts in the record", ++host.later_starts);
        later::note("kept up", (host.kept_up.fetch_or(later::kFeature) & later::kFeature) != 0);""")
    source.begin_with("host/daemon", "serve", """
        later::count_in_file(options.state_dir / "later", "starts in the file");""")
    source.begin_with("host", "ServedProcess::take_over", """
        later::note(fmt::format("takeovers of {}", origin_.pid), ++origin_.replicas->record.later_takeovers);""")
    source.begin_with("host", "Runs::reopen", """
        later::note(fmt::format("recorded term of {}", record.spec.name.view()), record.spec.later_term);""")


def write_source(path):
    source = Source(path)
    source.change_constant("base", "kRelease", f'"{RELEASE}"')
    for add in add_to_wire, add_to_channel, add_to_filter, add_to_state:
        add(source)
    return source


def compile_and_link(source, prefix):
    """By the build's own commands. A new object comes before the archive that has the old one, and so replaces it."""
    listed = execute(["ninja", "-C", BUILD, "-t", "commands", *TARGETS]).stdout.splitlines()
    commands = [shlex.split(line.removeprefix(": && ").removesuffix(" && :")) for line in listed]
    objects, compilations = {}, []
    for words in filter(lambda words: "-c" in words, commands):
        parts = re.findall(rf'#include "{re.escape(str(ROOT))}/src/(.+)"', (BUILD / words[-1]).read_text())
        files = [source.path / part for part in parts]
        if any(file in source.edited or CHANGED.search(file.read_text()) for file in files):
            unit = source.path / f"unit{len(objects)}.cpp"
            unit.write_text("".join(f'#include "{file}"\n' for file in files))
            new = objects[words[words.index("-o") + 1]] = f"{unit}.o"
            quick = [] if parts[0].startswith("client/") else ["-O0"]  # The library needs inlining.
            options = [word.replace(f"{ROOT}/src", str(source.path)) for word in words[:words.index("-MD")]]
            compilations.append([*options, *quick, "-g0", "-w", "-c", unit, "-o", new])
    archives = {words[words.index("qc") + 1]: words for words in commands if "qc" in words}
    links = []
    for words in filter(lambda words: "-o" in words and "-c" not in words, commands):
        output = prefix / words[words.index("-o") + 1]
        output.parent.mkdir(exist_ok=True)
        members = {objects[old] for word in words for old in archives.get(word, []) if old in objects}
        rest = [objects.get(word, word) for word in words[1:] if "--dependency-file" not in word]
        rest[rest.index("-o") + 1] = output
        links.append([words[0], *members, *rest, "-Wl,--strip-debug"])
    with ThreadPoolExecutor(4) as pool:
        for step in compilations, links:
            list(pool.map(lambda words: subprocess.run(["nice", *words], cwd=BUILD, check=True), step))


def build():
    """Returns the folder that has its bin and lib. It is made once for each build."""
    prefix = BUILD / "later-release"
    inputs = [Path(__file__), Path(__file__).with_suffix(".h"), *(BUILD / target for target in TARGETS)]
    with open(BUILD / "later-release.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        done = prefix / "done"
        if not done.exists() or any(path.stat().st_mtime > done.stat().st_mtime for path in inputs):
            shutil.rmtree(prefix, ignore_errors=True)
            compile_and_link(write_source(prefix / "src"), prefix)
            done.touch()
    return prefix
