"""One Valkey that syncs each write. The checks of terms.txt hold spotkv against it. It needs `valkey-server`."""
import lib
from lib import *


class Valkey(Client):
    """A running server, and a client of it. `settings` is the text of its file, and `variables` go into its environment."""

    def __init__(self, *flags, settings="", **variables):
        super().__init__(free_port())
        self.dir, self.variables = tempfile.mkdtemp(dir=lib._root), variables
        self.write_settings(settings)
        self.start(*flags)

    def write_settings(self, text):
        with open(f"{self.dir}/valkey.conf", "w") as file:
            file.write(f'bind 127.0.0.1\nport {self.port}\nsave ""\nappendonly yes\nappendfsync always\n{text}')

    def start(self, *flags):
        self.process = subprocess.Popen(["valkey-server", "valkey.conf", *map(str, flags)], cwd=self.dir, stdout=subprocess.DEVNULL,
                                        env={**os.environ, **self.variables})
        self.process.ends_by = signal.SIGKILL
        lib._processes.append(self.process)
        need(self.insist("PING") == "PONG", "Valkey did not start")

    def kill(self):
        lib._end([self.process])

    def freeze(self):
        self.process.send_signal(signal.SIGSTOP)
        time.sleep(0.1)

    def wake(self):
        self.process.send_signal(signal.SIGCONT)
