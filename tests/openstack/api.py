"""OpenStack's REST APIs, as its administrator."""

import json
from typing import Any
from urllib.error import HTTPError
from urllib.request import Request, urlopen

from tests.openstack.settings import ENDPOINTS, IDENTITY_URL, PASSWORD
from tests.support.cluster import Json
from tests.support.waiting import TIMEOUT_S, wait_until

MICROVERSIONS = {"compute": "compute 2.79", "volumev3": "volume 3.60"}


class Api:
    def __init__(self) -> None:
        domain = {"name": "Default"}
        body = {"auth": {
            "identity": {"methods": ["password"], "password": {
                "user": {"name": "admin", "domain": domain, "password": PASSWORD}}},
            "scope": {"project": {"name": "admin", "domain": domain}}}}
        with urlopen(Request(f"{IDENTITY_URL}/auth/tokens", json.dumps(body).encode(),
                             {"Content-Type": "application/json"}), timeout=TIMEOUT_S) as response:
            self._token = response.headers["X-Subject-Token"]
            self.project_id: str = json.load(response)["token"]["project"]["id"]

    def call(self, method: str, path: str, body: Json | bytes | None = None) -> Any:
        """`path` starts with the type of a service."""
        service, _, resource = path.partition("/")
        url = {**ENDPOINTS, "identity": IDENTITY_URL}[service] % {"project_id": self.project_id}
        headers = {"X-Auth-Token": self._token, "Content-Type": (
            "application/octet-stream" if isinstance(body, bytes) else "application/json")}
        if service in MICROVERSIONS:
            headers["OpenStack-API-Version"] = MICROVERSIONS[service]
        data = json.dumps(body).encode() if isinstance(body, dict) else body
        try:
            with urlopen(Request(f"{url}/{resource}", data, headers, method=method),
                         timeout=TIMEOUT_S) as response:
                return json.loads(response.read() or "null")
        except HTTPError as error:
            raise RuntimeError(f"{method} {path}: {error.code} {error.read().decode()}") from None

    def get_resource(self, path: str) -> Json:
        resource: Json = next(iter(self.call("GET", path).values()))
        return resource

    def wait_for_status(self, path: str, expected_status: str) -> Json:
        def has_status(resource: Json) -> bool:
            assert not resource["status"].lower().startswith("error"), resource
            return (resource["status"] == expected_status
                    and not resource.get("OS-EXT-STS:task_state"))
        return wait_until(lambda: self.get_resource(path), has_status,
                          f"{path} to be {expected_status}", timeout_s=600)

    def create_volume(self, **fields: object) -> str:
        volume = self.call("POST", "volumev3/volumes", {"volume": {"size": 1, **fields}})["volume"]
        return str(self.wait_for_status(f"volumev3/volumes/{volume['id']}", "available")["id"])

    def upload_image(self, disk_format: str, content: bytes, **properties: str) -> str:
        image = self.call("POST", "image/v2/images", {
            "name": disk_format, "disk_format": disk_format, "container_format": "bare",
            "visibility": "public", **properties})
        self.call("PUT", f"image/v2/images/{image['id']}/file", content)
        return str(image["id"])
