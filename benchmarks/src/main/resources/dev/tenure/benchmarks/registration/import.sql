-- Fills the tables from the copied CSV files. The setting benchmark.stripes is the number of rows per quota.
-- Each row is inserted with its final counts, because updates of one row in one transaction take quadratic time.

INSERT INTO listings
  SELECT section_id, course_id, department_id, credits,
         (SELECT coalesce(bit_or(1 << strpos('MTWRFSU', letter)), 0) FROM string_to_table(days, NULL) letter),
         start_time, end_time
  FROM sections_csv JOIN courses_csv USING (course_id);
INSERT INTO rosters SELECT section_id, student_id FROM enrollments_csv;
ANALYZE;
INSERT INTO sections
  SELECT section_id, capacity, count(student_id)
  FROM sections_csv LEFT JOIN rosters USING (section_id) GROUP BY section_id, capacity;
INSERT INTO courses
  SELECT course_id, department_id, capacity, coalesce(enrolled, 0)
  FROM courses_csv LEFT JOIN (
    SELECT course_id, sum(enrolled) AS enrolled FROM listings JOIN sections USING (id) GROUP BY course_id
  ) totals USING (course_id);
INSERT INTO departments SELECT department_id, quota FROM departments_csv;
INSERT INTO quota_stripes
  SELECT department_id, stripe,
         (quota::bigint - coalesce(enrolled, 0) + stripe) / current_setting('benchmark.stripes')::int
  FROM departments_csv LEFT JOIN (
    SELECT department_id, sum(enrolled) AS enrolled FROM courses GROUP BY department_id
  ) totals USING (department_id), generate_series(0, current_setting('benchmark.stripes')::int - 1) stripe
  ORDER BY stripe;
INSERT INTO students
  SELECT student_id, max_credits, 0, row_number() OVER () % current_setting('benchmark.stripes')::int,
         string_to_array(department_ids, ' '), coalesce(section_ids, '{}')
  FROM students_csv LEFT JOIN (
    SELECT student_id, array_agg(section_id) AS section_ids FROM rosters GROUP BY student_id
  ) schedules USING (student_id);
ANALYZE;
