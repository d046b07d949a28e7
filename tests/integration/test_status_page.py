"""The status page, in Chromium."""

import shutil
from urllib.error import HTTPError
from urllib.parse import quote

import pytest
from selenium.webdriver.common.by import By
from selenium.webdriver.support.select import Select

from tests.support.cluster import MIB
from tests.support.guest import Guest, create_filled_guest
from tests.support.monitoring import fetch_text, get_http_url, run_browser
from tests.support.volume import Volume
from tests.support.waiting import wait_until

MARKUP = "<img src=x class=injected>"


@pytest.fixture
def browser(cluster):
    with run_browser() as running_browser:
        running_browser.get(get_http_url(cluster, "placement"))
        yield running_browser


def get_texts(browser, selector):
    return browser.execute_script(
        "return [...document.querySelectorAll(arguments[0])].map(node => node.textContent)",
        selector)


def wait_for_texts(browser, selector, expected):
    wait_until(lambda: get_texts(browser, selector), lambda texts: texts == expected, selector)


def wait_for_text(browser, selector, part):
    wait_until(lambda: " ".join(get_texts(browser, selector)), lambda text: part in text,
               f"{part!r} in {selector}")


@pytest.mark.cluster(copy_rate="4MiB")
def test_shows_a_drain_and_the_chunks_becoming_local(cluster, browser):
    guest = create_filled_guest(cluster, 32 * MIB)
    for index in range(12):
        Volume(cluster, f"logs-{index}", 4 * MIB, "host1")
    wait_for_texts(browser, "#health .badge", ["Healthy"])
    wait_for_texts(browser, "#hosts .host.up b", cluster.get_host_names())
    wait_for_text(browser, "#volumes", "1–10 of 13")
    browser.find_element(By.ID, "search").send_keys("d")
    wait_for_texts(browser, "#volumes td:first-child", ["db"])
    browser.find_element(By.CSS_SELECTOR, "#volumes td a").click()
    wait_for_texts(browser, ".chunks .local", [""] * 8)

    def read_and_get_legend():
        guest.check_range(0, MIB)
        return " ".join(get_texts(browser, "#volume .legend")).split("read p99")[1].split()[0]
    wait_until(read_and_get_legend, lambda word: word[0].isdigit(), "a read latency")
    assert browser.get_log("browser") == []

    cluster.run("host drain host0")
    wait_for_text(browser, "#drains", "db: ")
    assert "1.000" not in browser.execute_script(
        "return document.querySelector('#drains .bar').style.cssText")
    destination = guest.volume.get_hosts_without_copy()[0]
    guest.volume.migrate(destination)
    wait_until(lambda: get_texts(browser, ".chunks .remote"), description="remote chunks")
    wait_for_text(browser, "#volume", f"Chunks on {destination}100% local")
    wait_for_text(browser, ".chart", f"moved to {destination}")
    wait_for_text(browser, "#events", f"switchover db host0 → {destination}")
    wait_for_text(browser, "#drains", "drained")

    failed_host = guest.volume.get_remote_hosts()[0]
    cluster.kill(failed_host)
    wait_for_texts(browser, "#hosts .host.down b", [failed_host])
    assert get_texts(browser, "#host-table .offline") == []
    wait_for_text(browser, "#risks", "db2 of 3")
    assert get_texts(browser, "#health .badge") != ["Healthy"]
    urls = browser.execute_script(
        "return performance.getEntriesByType('resource').map(e => e.name)")
    assert urls and all(url.startswith(get_http_url(cluster, "placement")) for url in urls)


def test_lists_are_sorted_paged_and_filtered(cluster, browser):
    def click(selector):
        browser.find_element(By.CSS_SELECTOR, selector).click()

    names = [f"Vm-{index:02}" for index in range(12)]
    for index, name in enumerate(names):
        Volume(cluster, name, (index + 1) * 4 * MIB, "host1")
    cluster.run("volume attach Vm-03 --host host1")
    wait_for_text(browser, "#volumes", "1–10 of 12")
    click("#volumes [data-step='1']")
    wait_for_texts(browser, "#volumes td:first-child", names[10:])
    for expected in (names[:10], names[:1:-1]):
        click("#volumes [data-column='1']")
        wait_for_texts(browser, "#volumes td:first-child", expected)
    browser.find_element(By.ID, "search").send_keys("M-0")
    wait_for_texts(browser, "#volumes td:first-child", names[9::-1])
    Select(browser.find_element(By.ID, "owner")).select_by_visible_text("host1")
    wait_for_texts(browser, "#volumes td:first-child", ["Vm-03"])

    cluster.run("host maintenance host0")
    wait_for_texts(browser, "#hosts .host.safe", ["host0safe to reboot"])
    cluster.kill(*cluster.run("volume show Vm-03")["replica_hosts"])
    wait_for_text(browser, "#volumes", "host1 down")
    wait_for_text(browser, "#risks", "1–10 of 12")
    wait_for_text(browser, "#conditions", "host_downhost1")
    wait_for_text(browser, "#age", " s old")
    click("#volumes td a")
    wait_for_text(browser, "#volume", "an unknown part of 16 MiB written")
    assert "% local" not in get_texts(browser, "#volume")[0]


@pytest.mark.cluster(nodes=3)
def test_long_names_fit_numbers_sort_and_a_filter_shows_the_first_page(cluster, browser):
    names = [f"vm-{index}" for index in range(12)] + ["x" * 63]
    for name in names:
        Volume(cluster, name, 4 * MIB).attach("host0")
    browser.set_window_size(1280, 900)
    wait_for_texts(browser, "#volumes td:first-child", names[:10])
    browser.find_element(By.CSS_SELECTOR, "#volumes [data-step='1']").click()
    wait_for_texts(browser, "#volumes td:first-child", names[10:])
    assert browser.execute_script(
        "const list = document.getElementById('volumes');"
        "return list.scrollWidth - list.clientWidth") == 0
    assert browser.execute_script(
        "return [...document.querySelectorAll('#volumes .volume-name')]"
        ".every(name => name.scrollWidth <= name.clientWidth)")
    Select(browser.find_element(By.ID, "owner")).select_by_visible_text("host0")
    wait_for_text(browser, "#volumes", "1–10 of 13")


@pytest.mark.cluster(nodes=3)
def test_ranks_the_volumes_of_the_selected_host(cluster, browser):
    Volume(cluster, "idle", 4 * MIB).attach("host0")
    Volume(cluster, "other", 4 * MIB).attach("host1")
    guest = Guest(Volume(cluster, "loaded", 4 * MIB))
    guest.volume.run("label", "project=blue")
    browser.get(f"{get_http_url(cluster, 'placement')}/#host=host0")

    def write_and_get_names():
        guest.write()
        return get_texts(browser, "#ranking td:first-child")
    for label in ("By requests", "By latency"):
        Select(browser.find_element(By.ID, "ranking-key")).select_by_visible_text(label)
        wait_until(write_and_get_names, lambda names: names == ["loaded", "idle"], label)
    wait_for_text(browser, "#ranking", "project=blue")
    cluster.run("snapshot create loaded@nightly")
    browser.find_element(By.LINK_TEXT, "loaded").click()
    wait_for_texts(browser, "#volume td:first-child", ["nightly"])
    cluster.kill("host0")
    wait_for_texts(browser, "#ranking", ["host0 does not answer."])
    cluster.kill("placement")
    wait_for_text(browser, "#error", "cannot connect")


@pytest.mark.cluster(nodes=3, capacity="128MiB")
def test_marks_nearly_full_hosts(cluster, browser):
    guest = Guest(Volume(cluster, "db", 256 * MIB))
    offset = 0
    while not cluster.run("status")["condition_counts"].get("store_nearly_full"):
        guest.write(offset, 2 * MIB)
        offset += 2 * MIB
    wait_for_texts(browser, "#hosts .nearly-full b", cluster.get_host_names())
    wait_for_text(browser, "#conditions", "store_nearly_full")


@pytest.mark.cluster(nodes=3)
def test_names_stay_text_and_an_outage_is_visible(cluster, browser):
    config_path = cluster.directory / "config" / "host2.toml"
    config_path.write_text(
        config_path.read_text().replace('domain = "host2"', f'domain = "{MARKUP}"'))
    cluster.restart("host2")
    wait_for_text(browser, "#hosts h3", MARKUP)
    browser.get(f"{get_http_url(cluster, 'placement')}/#volume={quote(MARKUP)}")
    wait_for_text(browser, "#volume h1", MARKUP)
    assert get_texts(browser, ".injected") == []

    cluster.kill("placement")
    wait_for_texts(browser, "#health .badge", ["Unknown"])
    assert browser.find_element(By.ID, "error").is_displayed()
    cluster.restart("placement")
    wait_for_texts(browser, "#health .badge", ["Healthy"])
    assert not browser.find_element(By.ID, "error").is_displayed()


@pytest.mark.cluster(nodes=3)
def test_instance_that_starts_without_etcd_names_it(cluster, browser):
    cluster.kill("etcd", "placement")
    cluster.restart("placement")
    wait_for_text(browser, "#error", "etcd has not answered")
    cluster.restart("etcd")
    wait_for_texts(browser, "#health .badge", ["Healthy"])


def test_dead_member_has_no_latency_and_no_share_of_the_totals(cluster, browser):
    guest = create_filled_guest(cluster)
    guest.volume.wait_until_converged()
    browser.get(f"{get_http_url(cluster, 'placement')}/#volume=db")
    wait_for_text(browser, "#summary", "48 MiB provisioned")
    host = guest.volume.get_remote_hosts()[0]
    guest.fill()
    cluster.kill(host)
    guest.write()
    assert wait_until(lambda: get_texts(browser, ".member.down")) == [f"{host} full, unreachable"]
    wait_for_text(browser, "#summary", "32 MiB provisioned")
    assert cluster.run("status")["provisioned_bytes"] == 32 * MIB


def test_outdated_data_gives_no_advice_to_reboot(cluster, browser):
    cluster.run("host drain host4 --wait")
    wait_for_text(browser, "#hosts", "safe to reboot")
    assert get_texts(browser, "#host-table .drained") == ["drained"]
    assert get_texts(browser, "#host-table .draining") == []
    cluster.kill("placement")
    wait_for_texts(browser, "#health .badge", ["Unknown"])
    assert "safe to reboot" not in get_texts(browser, "body")[0]
    assert "drained" not in get_texts(browser, "#drains")[0]
    assert "host4state unknown" in get_texts(browser, "#drains")[0]
    cluster.restart("placement")
    wait_for_text(browser, "#hosts", "safe to reboot")


@pytest.mark.sanitized
@pytest.mark.cluster(nodes=3)
def test_bad_requests_are_refused(cluster):
    url = get_http_url(cluster, "placement")
    for path, status_code in [("/../etc/passwd", 404), ("/api/volume?request={", 400),
                              ('/api/volume?request={"name":"absent"}', 404),
                              ('/api/volumes?request={"unknown":1}', 400),
                              ('/api/top?request={"limit":1}', 400),
                              ('/api/activity?request={"host":"absent"}', 404),
                              ('/api/activity?request={"host":"host0","volume":"absent"}', 404)]:
        with pytest.raises(HTTPError) as error:
            fetch_text(url + path)
        assert error.value.code == status_code, (path, error.value.read())


def test_rate_is_shown_only_while_the_owner_reports_it(cluster, browser):
    volume = Volume(cluster, "db", 4 * MIB)
    browser.get(f"{get_http_url(cluster, 'placement')}/#volume=db")
    for end_reports in (lambda: volume.run("detach"), lambda: cluster.kill("host0")):
        volume.attach("host0")
        wait_for_text(browser, "#volume", "requests/s")
        end_reports()
        wait_until(lambda: get_texts(browser, "#volume")[0],
                   lambda text: "Latency" in text and "requests/s" not in text, "no rate")


def test_rate_is_not_shown_beside_a_silent_owner(cluster, browser):
    Volume(cluster, "db", 4 * MIB).attach("host0")
    browser.get(f"{get_http_url(cluster, 'placement')}/#volume=db")
    wait_for_text(browser, "#volume", "requests/s")
    cluster.pause("host0")
    text = wait_until(lambda: get_texts(browser, "#volume")[0], lambda text: "is down" in text)
    assert "requests/s" not in text
    cluster.resume("host0")


def test_clone_is_found_by_its_label_and_names_its_inherited_chunks(cluster, browser):
    create_filled_guest(cluster, 4 * MIB)
    cluster.run("snapshot create db@base")
    cluster.run("volume clone db@base vm")
    cluster.run("volume label vm customer=c1217")
    cluster.run("volume attach vm --host host1")
    browser.find_element(By.ID, "search").send_keys("customer=c1217")
    wait_for_texts(browser, "#volumes td:first-child", ["vm"])
    browser.find_element(By.CSS_SELECTOR, "#volumes td a").click()
    wait_for_text(browser, "#volume", "of its own chunks local")
    wait_for_text(browser, "#volume .legend", "inherited or unwritten")


@pytest.mark.cluster(nodes=3, capacity="512MiB")
def test_space_of_a_host_that_is_down_is_unknown(cluster, browser):
    create_filled_guest(cluster)
    capacity_bytes = cluster.run("status")["capacity_bytes"]
    cluster.kill("host2")
    assert cluster.run("status")["capacity_bytes"] == capacity_bytes * 2 // 3
    cluster.restart("placement")
    wait_for_text(browser, "#host-table", "down unknownunknown")
    cluster.kill("host0", "host1")
    wait_for_text(browser, "#summary", "Space usedunknown")
    assert "Space: unknown" in " ".join(cluster.run_as_text("status").split())


@pytest.mark.cluster(nodes=3)
def test_names_frozen_metadata_and_shows_rates_after_the_recovery(cluster, browser):
    create_filled_guest(cluster)
    cluster.restart("host0")
    cluster.kill("etcd")
    shutil.rmtree(cluster.get_data_directory("etcd"))
    cluster.restart("etcd")
    wait_for_text(browser, "#error", "frozen")
    assert "does not answer" not in get_texts(browser, "#health")[0]
    wait_until(lambda: cluster.run("metadata recover --dry-run")["host_count"] == 3)
    cluster.run("metadata recover")
    browser.get(f"{get_http_url(cluster, 'placement')}/#volume=db")
    wait_for_text(browser, "#volume", "requests/s")


@pytest.mark.cluster(nodes=3)
def test_dates_search_and_title_are_not_misleading(cluster, browser):
    cluster.kill("host2")
    wait_for_text(browser, "#conditions", "host_down")
    browser.find_element(By.CSS_SELECTOR, "section:has(#conditions) input").send_keys("host down")
    assert "host_down" in get_texts(browser, "#conditions")[0]

    wait_for_text(browser, "#events", "leader change")
    year = browser.execute_script("""
        const year = new Date(document.querySelector('#events time').title).getFullYear();
        Date = class extends Date {
          constructor(timeMs = Date.now() + 2 * 86_400_000) { super(timeMs); }
        };
        return year;""")
    wait_for_text(browser, "#events time", str(year))

    browser.execute_script("""
        Object.defineProperty(document, 'hidden', {value: true});
        document.dispatchEvent(new Event('visibilitychange', {bubbles: true}));""")
    assert browser.title == "remora"


@pytest.mark.cluster(replacement_delay=1)
def test_names_a_dead_owner_after_the_repair(cluster, browser):
    volume = create_filled_guest(cluster).volume
    cluster.kill("host0")
    volume.wait_for_status(lambda status: "host0" not in status["replica_hosts"], "the repair")
    assert "host host0, is down" in cluster.run("status")["volumes_at_risk"][0]["reason"]
    browser.get(f"{get_http_url(cluster, 'placement')}/#volume=db")
    wait_for_text(browser, "#volume", "host host0, is down")
