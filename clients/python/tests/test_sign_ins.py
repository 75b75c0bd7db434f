import json
import os
import tempfile
import unittest
from unittest import mock

from bracket import Client, client


class SignInTest(unittest.TestCase):
    def token_for(self, servers: str, saved: str, **environment: str) -> object:
        with tempfile.TemporaryDirectory() as home:
            os.mkdir(f"{home}/bracket")
            with open(f"{home}/bracket/sign-ins.json", "w") as file:
                file.write(saved)
            settings = {"XDG_CONFIG_HOME": home, "BRACKET_TOKEN": "", "BRACKET_NEAR": ""} | environment
            with mock.patch.dict(os.environ, settings), mock.patch.object(client, "Server") as server:
                Client(servers)
            return server.call_args.args[1]

    def test_saved_token_goes_only_to_its_own_site(self) -> None:
        saved = json.dumps([{"servers": ["https://One.example:7400/", "two.example:7400"], "token": "mine"}])
        self.assertEqual(self.token_for("one.example:7400", saved), "mine")
        self.assertEqual(self.token_for("one.example:7400", saved, BRACKET_TOKEN="given"), "given")
        self.assertIsNone(self.token_for("other.example:7400", saved))
        self.assertIsNone(self.token_for("http://one.example:7400", saved))

    def test_damaged_file_is_named(self) -> None:
        with self.assertRaisesRegex(ValueError, "sign-ins.json"):
            self.token_for("one.example:7400", "[{")
