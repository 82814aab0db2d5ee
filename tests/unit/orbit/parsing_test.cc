#include <filesystem>

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "orbit/catalog.h"
#include "orbit/solar_system.h"
#include "orbit/trajectory.h"

namespace subspace {
namespace {

using testing::HasSubstr;

const SolarSystem& solar_system = SolarSystem::get_built_in();
const Body& earth = solar_system.get_body(kEarth);

const std::string star_table = "[[body]]\nname = 'Star'\nmu = 1e18\nradius_m = 1e8\n";
const std::string planet_table =
    "[[body]]\nname = 'Planet'\nmu = 1e12\nradius_m = 600000\nsphere_of_influence_m = 1e8\n";
const std::string first_line =
    "1 90001U 26001A   27001.50000000  .00000000  00000+0  00000-0 0  9993\n";
const std::string second_line =
    "2 90001  45.0000  10.0000 0010000  20.0000  30.0000 15.00000000    15\n";

TEST(SolarSystem, HasTheDocumentedIds) {
  EXPECT_EQ(solar_system.find_body("Sun")->id, kSun);
  EXPECT_EQ(solar_system.find_body("Earth")->id, kEarth);
  EXPECT_EQ(solar_system.find_body("Moon")->id, kMoon);
  EXPECT_EQ(solar_system.get_body(kMoon).parent, kEarth);
  EXPECT_EQ(solar_system.find_body(BodyId(0)), nullptr);
  EXPECT_EQ(solar_system.find_body(BodyId(19)), nullptr);
  EXPECT_NEAR(Propagator(solar_system, earth.orbit).get_conic().get_period_s() / 86400, 365.26,
              0.01);
}

TEST(SolarSystem, ParsesAFileWithByteOrderMarkAndCrlf) {
  const auto system =
      SolarSystem::parse_toml("\xef\xbb\xbf" + star_table + planet_table +
                                  "parent = 'Star'\r\n\r\nsemi_major_axis_m = 1e10\r\n",
                              "a.toml");
  ASSERT_TRUE(system.ok()) << system.status();
  EXPECT_EQ(system->get_body(BodyId(2)).orbit.position_mm[0], 10'000'000'000'000);
}

TEST(SolarSystem, ReportsFileLineAndCause) {
  const std::pair<std::string, std::string> cases[] = {
      {"", "a.toml:1: body must be 1 to 1024"},
      {"\n[[body", "a.toml:2: "},
      {"format_version = 2\n" + star_table, "a.toml:1: format_version 2"},
      {star_table + "colour = 1", "a.toml:5: unknown key colour"},
      {star_table + "rotation_period_s = nan", "a.toml:5: rotation_period_s nan"},
      {star_table + "rotation_period_s = 'x'", "a.toml:5: rotation_period_s must be a number"},
      {star_table + star_table, "a.toml:6: name \"Star\" is already used"},
      {star_table + planet_table, "a.toml:5: parent is missing"},
      {star_table + planet_table + "parent = 'X'",
       "a.toml:10: parent \"X\" is not an earlier body"},
      {star_table + planet_table + "parent = 'Star'\nsemi_major_axis_m = 1e8",
       "a.toml:11: semi_major_axis_m"},
  };
  for (const auto& [text, expected] : cases) {
    EXPECT_THAT(SolarSystem::parse_toml(text, "a.toml").status().ToString(), HasSubstr(expected));
  }
}

TEST(Catalog, ParsesNamedUnnamedAndDuplicateSets) {
  const std::string alpha5_set =
      "1 J0002U 26001A   27001.50000000  .00000000  00000+0  00000-0 0  9995\r\n"
      "2 J0002  45.0000  10.0000 0010000  20.0000  30.0000 15.00000000    17";
  const auto entries = parse_catalog("\xef\xbb\xbfPROBE 1   \r\n" + first_line + second_line +
                                         "\r\nCOPY\r" + first_line + second_line + alpha5_set,
                                     "a.tle", earth);
  ASSERT_TRUE(entries.ok()) << entries.status();
  ASSERT_EQ(entries->size(), 2);
  EXPECT_EQ(entries->front().name, "PROBE 1");
  EXPECT_EQ(entries->front().catalog_number, 90001);
  EXPECT_EQ(entries->front().elements.eccentricity, 0.001);
  EXPECT_NEAR(make_conic(earth, entries->front().motion).get_period_s(), 86400. / 15, 1e-4);
  EXPECT_EQ(entries->back().name, "180002");
}

TEST(Catalog, AcceptsElementSetsAsPeopleDownloadAndPasteThem) {
  const std::string set = "PROBE\n" + first_line + second_line;
  std::string utf16 = "\xff\xfe";
  for (const char character : set) utf16.append({character, '\0'});
  for (const std::string& text :
       {"Weekly elements\n1 January 2027\nColumns: inclination, eccentricity\n\n" + set + "/EX\n",
        "# Downloaded on 2027-01-07\n" + set, "```\n" + set + "```\n", "<pre>\n" + set + "</pre>\n",
        absl::StrReplaceAll(set, {{" ", "\u00a0"}}), "\ufeff" + set + "\ufeff" + set, utf16}) {
    const auto entries = parse_catalog(text, "a.tle", earth);
    ASSERT_TRUE(entries.ok()) << entries.status() << text;
    ASSERT_EQ(entries->size(), 1);
    EXPECT_EQ(entries->front().name, "PROBE");
  }
}

TEST(Catalog, DamagedSetAmongProseIsReportedAsSuch) {
  for (const std::string& damaged :
       {second_line, first_line + "prose\n", "X" + first_line + "X" + second_line}) {
    const std::string text = "inclination, eccentricity\n" + damaged + first_line + second_line;
    EXPECT_THAT(parse_catalog(text, "a.tle", earth).status().ToString(),
                HasSubstr("expected line"));
  }
  EXPECT_THAT(parse_catalog("\x1f\x8b\x08", "a", earth).status().ToString(), HasSubstr("gzip"));
}

TEST(Catalog, ReportsFileLineAndCause) {
  std::string corrupt_line = second_line;
  corrupt_line[10] = '6';
  const std::pair<std::string, std::string> cases[] = {
      {"\n", "a.tle:1: the file has no element sets"},
      {"NAME\n" + first_line, "a.tle:2: element set is incomplete"},
      {first_line + first_line, "a.tle:2: expected line 2"},
      {first_line + "\n" + corrupt_line, "a.tle:3: checksum is"},
      {first_line + second_line.substr(0, 40), "a.tle:2: element line has 40 characters"},
      {first_line + "2 90002  45.0000  10.0000 0010000  20.0000  30.0000 15.00000000    16",
       "a.tle:2: catalog number 90002 differs from 90001"},
      {first_line + "2 90001  45.0000  10.0000 0010000  20.0000  30.0000  0.00000000    19",
       "a.tle:2: mean motion \" 0.00000000\" is not a number from"},
      {"\nH\xc9LIOS\n", "a.tle:2: the line is not valid UTF-8"},
  };
  for (const auto& [text, expected] : cases) {
    EXPECT_THAT(parse_catalog(text, "a.tle", earth).status().ToString(), HasSubstr(expected));
  }
  EXPECT_THAT(read_catalog("absent.tle", earth).status().ToString(),
              HasSubstr("absent.tle: No such file"));
}

const std::string omm_header =
    "OBJECT_NAME,EPOCH,MEAN_MOTION,ECCENTRICITY,INCLINATION,RA_OF_ASC_NODE,ARG_OF_PERICENTER,"
    "MEAN_ANOMALY,NORAD_CAT_ID,MEAN_MOTION_DOT\n";
const std::string omm_values = ",2027-01-01T12:00:00,15,.001,45,10,20,30,400001,-.29E-4\n";

TEST(Catalog, ReadsOmmLikeTheSameElementsAsTle) {
  const CatalogEntry expected = parse_catalog(first_line + second_line, "a.tle", earth)->front();
  const std::string row = R"("É ""1"", R/B")" + omm_values;
  const std::string files[] = {
      omm_header + row,
      "\xef\xbb\xbf"
      "Active satellites\r\n\r\n" +
          omm_header + row + ",,,\r\n" + omm_header + row,
      "norad cat id;Mean_Anomaly;arg_of_pericenter;ra_of_asc_node;inclination;eccentricity;"
      "mean_motion;note;object_name\n400001; 30,0 ;20;10;45;1,0E-03;15;\"a\nb\";É \"1\", R/B",
      R"([{"OBJECT_NAME": "É \"1\", R/B", "NORAD_CAT_ID": 400001.0, "MEAN_MOTION": "15.0",
           "ECCENTRICITY": 0.001, "INCLINATION": 45, "RA_OF_ASC_NODE": 10, "DECAY_DATE": null,
           "ARG_OF_PERICENTER": 20, "MEAN_ANOMALY": 30}])"};
  for (const std::string& text : files) {
    const auto entries = parse_catalog(text, "a", earth);
    ASSERT_TRUE(entries.ok()) << entries.status();
    ASSERT_EQ(entries->size(), 1);
    EXPECT_EQ(entries->front().name, "É \"1\", R/B");
    EXPECT_EQ(entries->front().catalog_number, 400'001);
    EXPECT_EQ(entries->front().motion, expected.motion);
  }
}

TEST(Catalog, ReportsThePositionOfAnOmmError) {
  const std::pair<std::string, std::string> cases[] = {
      {omm_header, "a:1: the file has no element sets"},
      {omm_header + "\nA, B" + omm_values, "a:3: the row has 11 fields, but the header has 10"},
      {omm_header + "\"A" + omm_values, "a:2: a quoted field is malformed"},
      {omm_header + "A,,15,,45,10,20,30,1,0", "a:2: eccentricity \"\" is not a number"},
      {omm_header + "A,,15,0,45,10,20,30,4E5,0", "a:2: catalog number \"4E5\" is not an integer"},
      {"NORAD_CAT_ID,ECCENTRICITY\n1,0", "a:2: MEAN_MOTION is missing"},
      {"CCSDS_OMM_VERS = 2.0\nECCENTRICITY = .001", "a:2: an OMM catalog must be CSV or JSON"},
      {R"([{"ECCENTRICITY": 0}])", "a: record 1: NORAD_CAT_ID is missing"},
      {"[\n{\"ECCENTRICITY\": 0", "line 2"},
  };
  for (const auto& [text, expected] : cases) {
    EXPECT_THAT(parse_catalog(text, "a", earth).status().ToString(), HasSubstr(expected));
  }
}

TEST(Catalog, ReadsRealCatalogs) {
  for (const auto& [path, expected_count] :
       {std::pair{"../shared/data/active-satellites.tle", 11741},
        {"../shared/data/fengyun-1c-debris.tle", 2049}}) {
    if (!std::filesystem::exists(path)) GTEST_SKIP() << path << " is absent";
    const auto entries = read_catalog(path, earth);
    ASSERT_TRUE(entries.ok()) << entries.status();
    EXPECT_EQ(entries->size(), expected_count);
    for (const CatalogEntry& entry : *entries) {
      EXPECT_TRUE(validate_motion(solar_system, entry.motion).ok()) << entry.name;
    }
  }
}

}  // namespace
}  // namespace subspace
