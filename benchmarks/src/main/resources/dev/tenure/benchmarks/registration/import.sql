-- Fills the tables from the copied CSV files. The setting benchmark.stripes is the number of rows per quota.

INSERT INTO departments SELECT department_id, quota FROM departments_csv;
INSERT INTO quota_stripes
  SELECT department_id, stripe, (quota::bigint + stripe) / current_setting('benchmark.stripes')::int
  FROM departments_csv, generate_series(0, current_setting('benchmark.stripes')::int - 1) stripe
  ORDER BY stripe;
INSERT INTO courses SELECT course_id, department_id, capacity, 0 FROM courses_csv;
INSERT INTO sections SELECT section_id, capacity, 0 FROM sections_csv;
INSERT INTO listings
  SELECT section_id, course_id, department_id, credits,
         (SELECT coalesce(bit_or(1 << strpos('MTWRFSU', letter)), 0) FROM string_to_table(days, NULL) letter),
         start_time, end_time
  FROM sections_csv JOIN courses_csv USING (course_id);
INSERT INTO students
  SELECT student_id, max_credits, 0, row_number() OVER () % current_setting('benchmark.stripes')::int,
         string_to_array(department_ids, ' '), '{}'
  FROM students_csv;
ANALYZE;
SELECT count(change_enrollment(student_id, NULL, section_id)) FROM enrollments_csv;
UPDATE students SET version = 0 WHERE version > 0;
