"""A site folder, one server that uses a copy of its part, and a look at which field certificates that server admits."""

from cluster_rig import *


def credentials(*words, wrap=()):
    done = subprocess.run([*wrap, BINARY, "credentials", *words], capture_output=True, text=True)
    return done.returncode, (done.stdout + done.stderr).strip()


class Site:
    """Each field process hosts one station of its own name, with one meter that reads 10."""

    def __init__(self, *names):
        self.folder, self.deployed = f"{WORK}/site", f"{WORK}/server-1"
        fields = [word for name in names for word in ("--field", f"{name}={name}")]
        need(credentials("init", self.folder, "--server", "server-1=127.0.0.1", *fields)[0] == 0, "credentials init failed")
        for name in ("server-1", *names):
            shutil.copytree(f"{self.folder}/{name}", f"{WORK}/{name}")
        serve_meters()
        rows = "".join(
            f"{name},{name},load,0,100,modbus://127.0.0.1:{BASE + 19}/holding/{i}?type=uint16\n" for i, name in enumerate(names)
        )
        self.cluster = c = Cluster(
            "one", servers=[1], inventory=write("first.csv", "id,station,quantity,min,max,source\n" + rows)
        )
        c.site, c.token = WORK, open(f"{self.folder}/admin/token").read().strip()
        c.tls = ssl.create_default_context(cafile=f"{self.folder}/admin/ca.pem")
        c.tls.verify_flags &= ~ssl.VERIFY_X509_STRICT
        c.up()

    def hand_out(self):
        """Copies the server's folder to it, as the commands ask, and waits until it has been read."""
        shutil.copytree(f"{self.folder}/server-1", self.deployed, dirs_exist_ok=True)
        time.sleep(3)

    def first_keys_heard(self, names):
        """Starts each field process with the key that it was first given, and returns those whose readings are answered."""
        for name in names:
            spawn(
                name,
                BINARY,
                "station",
                "--server",
                self.cluster.field(1),
                "--credentials",
                f"{WORK}/{name}",
                "--opcua-dir",
                f"{WORK}/opcua",
            )
        time.sleep(5)
        return [name for name in names if answered(self.cluster.ask(1, f'sum(load{{id="{name}"}})'))]
